# Large requests deposed honest leaders

**How it showed.** On 100 Mbit links, two requests of 500 KB a second changed the leader 26 times a minute.

**Cause.** The leader sends each block to every broker, and no limit allowed for that. Pings between followers pass no such queue.

**Fix.** While blocks or waiting requests have 16 KiB or more, each broker sends the others a padded ping every 2 s. The extra time that the (2f+1)-th answer takes is what it allows the leader for as many bytes, with a margin. The limits for silence and lateness allow for the largest block of the last 10 to 20 s. The test for a slow leader allows only for the bytes that were really sent. No part of this rests on the leader's word, and it is outside execution.

**Test.** `TestLargeRequestsDeposeNoHonestLeader`.

**Cost.** Each link carries 8 KiB a second more while blocks are large, and a leader that hangs is then replaced later. `OrderPing` has a new field, which earlier releases ignore. Large requests still take their time on narrow links, and appends wait behind them. A leader whose link is much narrower than the others' is still replaced. Speed was not measured.

**An attempt that failed.** The gap between the answers to a plain ping and a padded one right behind it was often nil, as the two arrived together. The leader still changed six times a minute.

## A large request bought time for small blocks

**How it showed.** In a second, independent try at breaking the fix, a liar sent one request of 500 KB in five seconds on 100 Mbit links. That kept the limit at 2.5 s, and a hostile leader that left a second between its small blocks stayed in place.

**Cause.** The limit allowed for blocks that might come. The test for a slow leader counts a long wait in one window only, and the empty windows during the next wait took that back.

**Fix.** The time for large blocks is only lent. If a wait passes the ordinary limit by more than its own blocks' bytes and those of the next block explain, the follower complains. No vote is needed, and speed was not measured.

**Tests.** `TestALargeRequestBuysALeaderNoTimeForSmallBlocks` failed before. `TestLargeRequestsAtOddTimesDeposeNoHonestLeader` shows that nobody complains of an honest leader whose votes wait behind its blocks.

**Found by** the models that reviewed the third release.
