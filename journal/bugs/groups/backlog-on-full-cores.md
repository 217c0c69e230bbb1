# A sound worker loses lanes while its group catches up on full cores

**Status.** One cause is fixed, and the bug is still open. It costs time, and no event.

**How it shows.** In `TestOverloadPasses/GroupFarBehind`, a new group starts 12 s behind, on two cores that are already full. In 4 of seeds 1 to 32, one worker lost 3 to 14 lanes for stalling. `d94c1eb` lost none in those seeds.

**The cause that is fixed.** A backlog makes sound sources look unfit, and an unfit one was dropped without waiting for the commit that it could vouch for. Its successor had to read half the worker's lanes again, which took about 2 s. During a backlog such a source now stays for up to 2 s, unless it is failing. That mends seed 1.

**What is left.** Seeds 21, 26 and 30 still lose 3 or 4 lanes, and were not traced. The margin is thin: the longest wait of a lane averages 3.8 s, where it was 3.0, and the group gains 2.1 times its arrivals, where it gained 2.5. About half of that came with the commit "Send old events as fast as the delay of new ones allows".

| Tried | Result |
|---|---|
| No leeway, or no spreading of parked lanes' turns | Seed 1 still lost lanes |
| Never leaving a source for being slow | No change in 32 seeds |
| An owner's first read of a lane is 16 KiB | No loss in 40 seeds, but the group gains only 1.5 times its arrivals |
