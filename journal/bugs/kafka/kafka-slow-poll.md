# A Kafka consumer that polled slowly committed next to nothing

An independent reviewer of the journal (a model) found it. The last section tells how it showed, and its cause.

**The fix.** If a commit comes too late for its lanes, and at least 2 s after the last, the consumer's answers are bounded by a quarter of the records that it wasted. Each full answer raises the bound by an eighth, whatever its timing, so a quick client is soon free of it. The failed attempt below went by timing.

**Test.** In `TestConsumersThatPollSlowlyGetThroughABacklog`, two consumers handled 4,000 records to commit 1,500, and now handle about 2,700. No stock client was run at that pace.

**Cost.** After such a commit, a quick consumer needs up to about 60 fetches to get large answers again.

**What remains.** A consumer whose poll outlasts the stall age still loses its lane, as the group's setting asks, and has that poll's records repeated. `TestAConsumerWhosePollOutlastsTheStallAgeHasNoRecordRepeated` is marked. Commits every 5.2 s kept the lane in `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge`.

**An attempt that is unfinished.** Answers began at 16 records whenever a consumer's lanes changed, and doubled. The marked test then passed, and the two slow consumers handled 1,876 records to commit 1,500. It is not merged, since it changes every consumer's fetches, and neither all the gateway's tests nor a slow stock client were run with it.

## Before that

**How it showed.** Two members each ran a kafka-python consumer with its defaults, on a backlog of 20,000 records that took 0.2 s each. In about seven minutes they handled 4,007 records of a topic with one lane, and committed 501. With eight lanes they handled 3,544 and committed 508.

**Cause.** A poll returns up to 500 of the records that have been fetched, and such a client commits and gives up lanes only between polls. The group took each lane as stalled before that, so the commit was refused. The next owner did the same. A Go worker shortens its batches after such a loss, but the gateway goes on sending all that it has.

**An attempt that failed.** Once a consumer's commit was refused because the lane had gone, its answers started again from one record, shared among its lanes. They doubled while their records added under half a second to the time until its next fetch, and shrank if they added 2 s or more. A tester, a model that did not write it, showed that this crippled a quick KafkaJS consumer after one refused commit. KafkaJS commits each lane's batch in turn, and that time was taken for the records'. On 128 lanes it stayed at 23 records a second where 500 came, and without the fix it caught up in 20 s. That is worse than the bug, which a smaller `max.poll.records` should avoid.

A bound on uncommitted records was not tried, since it would stop a program that commits after some number of them.

**Test.** `TestConsumerThatLostALaneBeforeItsCommitGetsSmallAnswersThatGrow` is marked. The attempt gave this on real processes, with one run of each:

| Lanes | Time for a record | Committed of handled, before | After |
|---|---|---|---|
| 1 | 0.2 s | 501 of 4,007 | 1,231 of 2,233 |
| 8 | 0.2 s | 508 of 3,544 | 1,330 of 2,342 |
| 512 | 0.2 s | 3,527 of 4,610 | 2,583 of 3,728 |
| 1 | 0.1 s | 1,503 of 6,510 | 2,826 of 3,827 |
| 2 | 0.03 s | 19,166 of 23,663 | All 20,000, of 21,001 |
| 8 | 0.03 s | 19,045 of 22,079 | 17,890 of 19,585 |
| 64 | 0.03 s | 19,135 of 23,585 | 18,172 of 19,180 |

**Found by** a tester, a model that did not write the code.
