# A full relay starved the producers that had connected last

**How it showed.** On [the worst day at full size](../../decisions/seventh-at-full-size.md#the-tenth-cluster-the-worst-day-levels-off-but-is-never-usual), one producer had no acknowledgement for 128 s. I had put that down to the ration, which members share evenly, so that the backlog gathers at the busiest. That explains the medians, but not the spread within each member.

| Seconds from the due time to the handler | p10 | p50 | p90 | p99 |
|---|---|---|---|---|
| The busiest member's events | 0.7 | 12.6 | 52 | 90 |
| The fourth's | 0.3 | 1.2 | 12 | 27 |

The median over all members stayed near a second, while the longest wait of one producer grew steadily from 5 s to 60.

**The cause.** A relay holds all of an application's connections once 2 MiB wait, and lets them all go when there is room. It reads at most 32 MiB ahead, which is 128 full batches. The valve woke its connections oldest first, so the first 128 were read, and it closed again. By its next opening those had their results and had sent more. So the others got a turn only by chance. It needs over 128 producers with backlogs at one relay, and the busiest member had about 180 at each.

**The fix.** A valve wakes first the connection that it read longest ago. No rate or limit changed.

250 producers offered 13,400 events/s to one relay, whose link carried about 12,000, for 40 s on three cores. Each row is one run.

| Build | Longest that one producer went without an acknowledgement | p99 of the events due in the ninth second |
|---|---|---|
| Before | 22.9 s | 42 s |
| After | 5.7 s | 10.6 s |

With 400 producers and the kernel's default buffers, the longest was 15.1 s before and 7.8 s after. A round then takes over 3 s, so in both builds about 250 connections timed out, and their producers went to other members' relays. The fix has not been measured at full size.

**Why no test saw it.** The simulator's network reads the oldest frame first, whatever the order of waking. A case of 200 producers there gave the same times with and without the fix, to the nanosecond.

**Test.** `TestAValveThatKeepsFillingReadsEveryConnectionInTurn` fails without it.

**Found by** reading the full-size run's records by member and by producer.
