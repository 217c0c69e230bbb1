# Steady producers keep to their relay's beat

[One beat for the whole cluster](one-beat.md) has replaced this.

Latencies are p50 / p99 in ms. Real runs are from a 32-core virtual machine, in turn with the commit before. Its host was busy, so each has the cores that were stolen.

## The problem

A bundle cost the cluster 2,700 core-µs and a batch about 500, whatever they held. Both went as often as spare processors allowed: batches every 2 to 4 ms, and bundles every 3. So whatever was saved elsewhere was spent here. An event also waited twice, first for its batch and then for its bundle.

## The floor

Seven relays that each send one bundle every 15 ms cost 1.3 cores at those prices, and their 21 producers 0.7. At the old paces, the same arithmetic gives 6 and 5. The bytes cost 33 µs a KB at any pace.

## Options

| Option | Verdict |
|---|---|
| A budget of 4,000 bundles a second | It binds only past twelve relays, and adds to the second wait. Not built |
| Longer paces, with no phase | The two waits add up. An equal tail needs about twice the batches and half again the bundles. Not built |
| The relay calls for each batch | One more frame for each. Not built |
| A phase that follows blocks | A miss costs a whole gap, so it would gain at the median and not in the tail. Not built |
| **A beat with a phase, which rides on results** | Chosen |

[An earlier entry](flow-of-appends.md#aligning-the-waits-not-built) rejected a phase, because a quicker pace saved more time. That was right when time was all that counted.

The beat is 8 ms times the square root of a relay's other steady producers, from 5 to 32 ms. A bundle goes when the last batch has come, or after a quarter of a beat. A producer that had nothing waiting when its last result came ignores the beat, so a caller that sends and waits is not slowed to it. Old producers ignore it too, and an old relay gives none.

## What it gained

| 13 s, three pairs | Before | With beats |
|---|---|---|
| `with-stores.toml`: µs an event | 502, 495, 524 | 469, 465, 478 |
| Its relays and stores alone | 258, 248, 266 | 227, 224, 230 |
| Blocks a second | 60, 67, 71 | 70, 72, 76 |
| Latency | 56 / 129, 50 / 81, 47 / 85 | 53 / 90, 52 / 86, 47 / 78 |
| Stolen | 5.6, 5.7, 4.5 | 6.9, 6.9, 5.9 |
| `clearing.toml` at 100,000/s: µs an event | 227, 220, 219 | 218, 216, 221 |
| Mean wait at the relay | 16.3, 10.2, 10.2 | 9.9, 8.6, 7.0 |
| Latency | 154 / 517, 114 / 230, 113 / 215 | 143 / 305, 131 / 277, 101 / 197 |
| Stolen | 4.8, 4.4, 4.5 | 6.0, 6.0, 3.6 |

That is 7% with stores and nothing without, far less than the arithmetic. The machine was full, so the old paces were slow already, and blocks took part of what was saved. The beat's main use is that it stays long once the machine has room.

Quiet relays then made most of the bundles, though the busiest decides the tail. So brokers now give a least beat, from all members' producers. Its three pairs gave 456, 391 and 423 µs before, and 330, 448 and 479 after, with 2 to 13 cores stolen and 22 to 122 blocks a second. They show nothing. By arithmetic it takes 780 bundles a second to 480.

## What I got wrong

A lone producer first had a beat of 8 ms, and its results gathered for two and a half beats. It has nobody to share a bundle with, and a test showed its acknowledgements 10 ms later.

## What would not pay

| Idea | Why not |
|---|---|
| Five checkers for each stream | Once busy keys had tables, all brokers' checks of bundles took 4.2 µs of an event's 125 in a profile. Two sevenths of that is 1%, for new replicated state and four invariants |
| One frame from a store for all its streams | At 480 bundles a second, two seldom meet within a millisecond. It may pay near 2 million events a second, which was not run |
| Orders to keep that wait for a tick, or a segment kept open | About 0.1 and 0.04 of a core, by arithmetic and by the profile |
| A larger budget of batches, for 20,000 producers | A p99 of 100 ms needs about 400,000 batches a second. With 20,000 sessions, `BenchmarkExecute` takes 2.5 µs a batch, which would be the whole of the voter's loop. The 120,000 that three stores give take 30% of it, and leave 167 ms between batches. That goal is missed |

## The beat follows the load

With 210 producers the root gave 32 ms at any rate, which leaves nothing of a p99 of 40 ms. It weighs each producer's delay alike, though a beat's cost matters less as the events' own grows. So a beat now lasts no longer than its events take to cost as much as their batches and bundle. That is 24 ms at 100,000 events/s, and 6 ms at 400,000. On separate machines at that rate, events then waited 3.5 ms for their batch and 1.3 ms at the relay. The gap between blocks, which also bounds the pace, was shortened in the same run, so this has no figure by itself.

## Fewer packets for each bundle

That run had 3,300 bundles a second, where one a beat would be about 2,300. Its machines paid more for each packet and wake-up than for all our code.

| Change | By itself, on the simulated host |
|---|---|
| A producer took the beat's phase from its last result, however late that came. It now believes a later phase only by a quarter | With a fifth of the messages late by a third of a beat, 100 beats had 271 bundles, and now have 101 |
| A relay waits 2.5 ms for a straggler, where a quarter of a short beat was within the timers' own error | Not measured |
| Orders to keep a steady stream wait up to 10 ms to share a frame, since the store has written ahead | At 500 bundles a second, 200 take 40 frames from the voter, where each had its own |

An order that waits can come after its bundle has been filed. The store then wrote the bundle again, and three tests found the loose copies. Sending the orders before each filing still left a race between two connections. The store now answers such an order with what it has already told the voter.

Asking Linux to delay its acknowledgements, with `TCP_QUICKACK` off before each read, took them from 0.41 for each packet of data to 0.36, in two pairs on loopback. That is 4% of all packets, and was not kept.
