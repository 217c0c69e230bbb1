# A member's relays compare their times

## The problem

At [full size](full-size.md), one member's events had a p99 of 128 to 169 ms, where most others had 54 to 101. One of its three relays was on a crowded host. Its bundles took 67 ms on average, and its siblings' 31 and 38. A relay [shed producers](slow-servers.md#a-relay-that-is-only-behind) only after a whole second of being 50 ms behind, and in that run it shed two.

No fixed threshold can do much better. A relay does not know how much of a bundle's time is the cluster's, to within the 20 ms that matter.

## Options

| Option | Verdict |
|---|---|
| Each producer tries another relay now and then, and keeps the quicker | It compares different seconds, so the cluster's own tail decides. Trials of the bad relay stay in the p99. Not built |
| Producers scout a sibling whenever their relay's tail is long | A slow cluster would have all of them shake hands every second. Not built |
| The relay times the acknowledgements of its sockets | The kernel delays those by up to 40 ms, and they miss a stream's slow stores. Not built |
| **Relays tell their siblings their worst time four times a second, and the slower hands producers on** | Chosen. Both see the same blocks, so the cluster's part cancels. One process decides how many go |

A relay compares its own worst trip and stall with each report, over the same period. It must be slower by 6 ms and an eighth, three times, before a third of its producers go at each report. Each of these rules has a case behind it:

- The margin grows to what the sibling has lately been slower by, so relays that stall in turn move nobody.
- It includes the round trip between the two, which is the most that the move can cost a producer at another site.
- A sibling gets at most twice an even share, and none while it is behind.
- A relay that was slow rests for 15 s, and twice as long each time. It then gets producers back, one at first, unless its timers still stall. A restarted relay now gets its share in the same way.

Only a member's own relays are heard, and a producer follows such advice only from one of them to another. So a liar can draw no other member's events. A producer that moves sends again what is in flight, in order, as after a failure.

## What it gained

On the simulated host, twelve producers use three relays, and one relay is frozen for part of each period. These are the producers that had left it, of four, and the p99 of acknowledgements from two seconds on, in ms, on three seeds. With no fault it is 75.

| Frozen, of | Left before | Left now | p99 before | p99 now |
|---|---|---|---|---|
| 20, 100 | 0, 0, 0 | 4 | 80, 80, 80 | 75 |
| 20, 300 | 0, 0, 0 | 4 | 75, 80, 75 | 75 |
| 40, 100 | 4, 4, 4 | 4 | 80, 85, 85 | 75 |
| 40, 300 | 2, 0, 4 | 4 | 85, 85, 85 | 75 |

A relay whose link carries 94% of its load ends as before, with producers 290 to 350 ms behind after six seconds, against 290 to 370.

A member's only relay is still left when it says that it is slow. Its producers now go within a quarter of a second, and not a whole one, and do not wait for small batches in flight. With a relay frozen for 75 ms in each 100, the last of six had left after 0.7, 0.8 and 0.8 s, where it took 1.5, 1.1 and 1.2.

On real processes, with only that fault, the first two seconds had a p99 of 114 and 41 ms, against 132 and 111. So the 500 to 900 ms of `slow-machines.toml` come from its other faults. With one of three relays frozen for 20 ms in each 100, its member's p99 from two seconds on was 44.8 ms and the others' 42 to 46. Before, it was 62 against 60. Each is one pair in which the old build had more time stolen, so they show little.

At full size on crowded hosts, the first build left the seven members with p99s of 88 to 115, 95 to 105 and 88 to 100 ms, after 71, 48 and 50 moves in 20 s. Those were other machines than the problem's, so only the evenness can be compared.

## What I got wrong

- **Stalls were first sampled by the meter's timers,** which are 50 ms apart. They missed a freeze of 20 ms in every 300, and their luck moved producers between equal relays. A timer now runs every 8 ms or every beat, and each result puts it off.
- **Evening out went by a report that was a quarter of a second old,** so a step of load moved a producer to a sibling that only seemed idle. The difference must now last for six reports.
- **The first p99s were worse after the move,** at 80 to 90, since a relay's beat grew with its producers. It now follows an even share of the member's.
- **While all links were full, as a site came back, a member's producers piled up on one relay.** Links are shared by connection, so that member got less. A relay whose bundles take twice their least, and 100 ms more than it, now takes nobody. Its gain is within the noise: the worst second had 839 and 695 ms on two simulated seeds, against 694 to 950 in five runs without it, and 578 and 694 with no handing over at all. Three stricter rules gave 692 to 946.
- **Across four sites at full size, a change of leader sent most of a member's producers to its idle relay,** which could not carry them, and they would not go back for four seconds. That member's p99 was 2.5 s for six. Past four thirds of an even share, a sibling now takes one at a time, unless the cause is stalls. A first move may also be undone at once.
- **A producer's own rule used an answer of the brokers that was up to five seconds old,** and so left a sound relay as an overload deepened. It now asks again first.
