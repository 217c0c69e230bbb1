# A sound worker lost lanes while its group caught up on full cores

**How it showed.** In `TestOverloadPasses/GroupFarBehind`, a new group starts 12 s behind, on two cores that are already full. In 4 of seeds 1 to 32, one worker lost 3 to 14 lanes for stalling. `d94c1eb` lost none in those seeds.

**The first cause.** A backlog makes sound sources look unfit, and an unfit one was dropped without waiting for the commit that it could vouch for. Its successor had to read half the worker's lanes again. During a backlog such a source now stays for up to 2 s, unless it is failing. That mended seed 1.

**The second cause.** A log of every frame showed that the lanes lost in seeds 21, 26 and 30 were late in their owners' order, and had no commit at all. A feed had eight reads under way, one lane each. On full cores a read waits in several queues, and took about 120 ms whatever its size, so one round of a broker's lanes took over 2 s. Smaller first reads, which spare new events, then made it two rounds. Sources that were so far out of step also brought spares, which needed more reads.

**The fix.** The bound is on eight trips to the disks, and reads that have queued share one, up to eight lanes or 256 KiB. About as many bytes are under way as before.

| Over seeds 1 to 32, or 21 to 32 where marked * | Seeds that lose lanes | A lane's longest wait, mean and worst | Gain over arrivals |
|---|---|---|---|
| `d94c1eb` | 0 | 3.0 s | 2.5 |
| Before | 3 | 3.8 and 4.8 s | 2.1 |
| No spare sources at all, as a probe * | 0 | 3.2 and 3.4 s | 2.3 |
| 64 reads of any size * | 0 | 1.1 and 1.8 s | 4.4 |
| **Shared trips** | 0 | 1.9 and 2.5 s | 3.3 |

64 reads do best here, where the disk is free. But they could put eight times as much ahead of the log's writes, which [did harm on real disks](../../decisions/delivery.md#3-the-disk-got-too-many-requests).

**Wrong guesses.** The leeway, the spreading of parked lanes' turns, and leaving sources for being slow. First reads of 16 KiB lost no lane in 40 seeds, but the group then gained only 1.5 times its arrivals.

**Test.** `TestSmallReadsShareTripsSoThatEveryLaneSoonAdvances`.

**Found by** the simulator's test of overloads.
