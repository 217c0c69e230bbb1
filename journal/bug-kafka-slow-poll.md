# A Kafka consumer that polls slowly committed next to nothing

**How it showed.** Two members each ran a kafka-python consumer with its defaults, on a backlog of 20,000 records that took 0.2 s each. In about seven minutes they handled 4,007 records of a topic with one lane, and committed 501. With eight lanes they handled 3,544 and committed 508.

**Cause.** A poll returns up to 500 of the records that have been fetched, and such a client commits and gives up lanes only between polls. The group took each lane as stalled before that, so the commit was refused. The next owner did the same. A Go worker shortens its batches after such a loss, but the gateway went on sending all that it had.

**Fix.** Once a consumer's commit is refused because the lane has gone, its answers start again from one record, shared among its lanes. They double while their records add under half a second to the time until its next fetch, and shrink if they add 2 s or more. The time that the smallest answer takes does not count, so a program with a fixed cost for each poll gets full answers again. So does a client that fetches in the background.

A bound on uncommitted records was not tried, since it would stop a program that commits after some number of them.

**Tests.** `TestConsumerThatLostALaneBeforeItsCommitGetsSmallAnswersThatGrow`, and `TestPortionsKeepASlowClientsPollsShort` with its neighbours. On real processes, with one run of each:

| Lanes | Time for a record | Committed of handled, before | After |
|---|---|---|---|
| 1 | 0.2 s | 501 of 4,007 | 1,231 of 2,233 |
| 8 | 0.2 s | 508 of 3,544 | 1,330 of 2,342 |
| 512 | 0.2 s | 3,527 of 4,610 | 2,583 of 3,728 |
| 1 | 0.1 s | 1,503 of 6,510 | 2,826 of 3,827 |
| 2 | 0.03 s | 19,166 of 23,663 | All 20,000, of 21,001 |
| 8 | 0.03 s | 19,045 of 22,079 | 17,890 of 19,585 |
| 64 | 0.03 s | 19,135 of 23,585 | 18,172 of 19,180 |

**Cost.** Each consumer's first long poll is still handled twice. Some runs committed less than before. Runs vary much, and with a first version of the fix, the worst pair gave 2,300 against 4,016, for eight lanes at 0.1 s. Lanes whose backlog is too long to count as catching up still move as stalled, and more often now, since each commit ends the doubling of their time. They can then all be with one member while the other's consumer is idle.

**Found by** a tester, a model that did not write the code.
