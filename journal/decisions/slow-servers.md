# A slow relay or store says so itself

**Replaced for stores,** which now [get a share](crowded-stores.md) by the same kind of measure.

## The problem

In `slow-machines.toml`, acknowledgements had a p99 of 284 ms. Only silence counted against a store, or against a member's only relay, and one that is frozen for 75 ms in each 100 is never silent for long.

## Options

| Option | Verdict |
|---|---|
| The producer judges by its own results | It cannot tell its relay from its own machine or link. It could learn of a recovery only by going back, and two such tries in 30 s are over 1% of events. Not built |
| Sending late batches through a second relay too | It doubles the bytes just when something is short. Not built |
| **The server measures itself, and is left only for one that is well** | Chosen |

A process sets timers at random, and adds up how late they are. That needs no traffic. A relay also counts bundles that take far longer than the brokers' delay explains, and a store times its writes. A producer dials the relay that it would move to, reads its greeting, and keeps that connection if it moves.

A relay that falsely says it is slow only loses producers. One that falsely says it is well is still judged by its guests' own results, and they then take any other.

## What it gained

On real processes, streams left both stores within about a second of the fault, and all six producers had left the relay within three. Two runs with 10 and 14 of 32 cores stolen had acknowledgements at a p99 of 150 and 223 ms. Runs without faults just before them had 248 and 122, with 13 and 6 stolen.

On a quiet host, three runs of 20 s had acknowledgements at a p99 of 54, 55 and 53 ms, and deliveries at 44, 44 and 43. That build also had the later, cheaper blocks and wake-ups, and moved slow workers' lanes. The three seconds after the faults began, which the scenario leaves out, had deliveries at 500 to 890 ms.

## What I got wrong

- **Every relay took an overload for its own slowness,** since a queue at a broker's door is not in its delay. A relay now counts no lag while brokers are late, and does not then invite guests.
- **The voter first timed its stores' writes.** On full links that looked like a slow disk, and each move sent bundles twice. The simulated group on slow links took 40 to 50 s to recover from an outage on four seeds, where it had taken 30. With the store's own times, two of those seeds took 20.
- **A guest could not leave a hostile relay** while no other said that it was quite well.

## What is left

On a starved machine, one process can reach three stalls before another has one, so a few producers and streams move for nothing. A store with a slow link is left only if it falls 300 ms behind, though its sibling pulls what is late after 4 ms.

## A relay that is only behind

**Replaced:** a member's relays now [compare their times](choosing-relays.md).

At [full size](full-size.md) across four sites, one relay's bundles took 223 ms where the others' took 140 to 180. That is far from lagging, since grants cap the trip. But its grant was used up 63% of the time, and its member's p99 was 1,761 ms against 305 to 748.

So a relay also counts the ticks at which its grant is used up, or its trips are 50 ms more than the brokers' queue explains. After half a second of those it invites nobody, and after a second it says that it is strained.

| Option | Verdict |
|---|---|
| It says that it is slow | All its producers would go within a second, and to other members if its siblings were busy. A flood would then leave home. Not built |
| **A third go each second, and only to a sibling that is not behind** | Chosen. Equally held relays turn each other's producers away |

In simulated time, one of a member's two relays has a link for only a part of its load. These are how far behind the worst producer is, in ms, and when that ends.

| Delay of each broker's link | Part | After 5 s, before | After | Caught up, before | After |
|---|---|---|---|---|---|
| 20 ms | 81% | 1,449 | 400 | 7 s | 5 s |
| 20 ms | 94% | 937 | 384 | 10 s | 4 s |
| 30 ms | 81% | 1,716 | 591 | 7 s | 6 s |
| 30 ms | 94% | 1,230 | 544 | 9 s | 5 s |

The old rules did move them in the end there, which on the real machines they did not. With both links equally short, or after a step from no load, nobody moved.

All four producers left in two of those runs, and three in the others, since a relay is strained until its backlog has gone. None comes back unless the sibling is strained in turn. A relay sheds nothing this way while f+1 brokers call its member late.

## A frozen voter

With stores and no standalone relay, acknowledgements had been seen to wait 4.1 s. A single freeze gave me only 0.8 and 0.9 s, on a crowded machine. But a producer allowed its own relay three times its worst recent wait, up to 3 s, and then a second of grace, and that wait included outages. That adds up to the figure, though I did not reproduce it on real processes. Waits that the brokers or an earlier relay explain no longer count, and `TestAnOutageLeavesAProducerNoMorePatientWithAFrozenRelay` has the event appended within 0.5 s. Nor does a producer return to a relay that is still frozen.
