# KafkaJS could not keep up on a topic of many lanes (open)

An independent tester (a model) found it. It is only partly fixed.

**How it showed.** Two consumers with a handler that does nothing got 400 records a second on 512 lanes. They handled about 1,000 of 10,000, and nearly all lanes were taken.

**The cause.** After each partition's batch, KafkaJS commits that partition and waits, which takes a block. The gateway dealt an answer's records evenly among all lanes, so each commit covered one record, and one answer took longer than the stall age.

**The partial fix.** A consumer whose commits name one lane each gets only the lanes that it can commit in a turn, and more records of each (`consumer/portion.go`). The lanes that have waited longest go first. If more wait than it can get round in time, the log says what to change. `TestAConsumerThatAwaitsEachLanesCommitKeepsUpWithManyLanes` failed before.

These are of 10,000 records, from real processes on a crowded machine. Commits took 8 to 25 ms at the median, and that alone moved the figures by much.

| Lanes | Before | After |
|---|---|---|
| 128 | All were handled, the last 11.2 s late | All, at most 4.4, 6.0 and 11.8 s late |
| 256 | 7,169 | All, at most 12.6 s late |
| 512 | 1,797 | 7,738, 6,933, and 4,373 with commits of 57 ms |

**What remains.** Such a consumer advances one lane for each commit, whatever it is served. At 19 ms, 256 busy lanes take 4.9 s to go round, and 512 take 9.7 s, where the default stall age is 5 s. So its records are that late, and the group rightly takes its lanes. KafkaJS 2.2.4 commits after every batch that has a record, handles one batch at a time by default, and takes any error for a failure. Only an answer before the commit is ordered would shorten the round. The program would then be told of a commit that a crash could undo, so that was not built. `TestAConsumerThatAwaitsEachLanesCommitGetsRoundAWideTopicInTheStallAge` is marked. With one `commitOffsets` a second, the tester had all records within 0.6 s.

The group also makes it worse at a join. The first consumer has no time to spare, so it sheds a third of its lanes for load to a newcomer that is no quicker.

**An attempt that changed nothing.** Such a consumer's portion was let grow eightfold in a turn, and not twofold. On 128 lanes the longest waits were 5.1 and 11.1 s, against 6.0 and 4.4.
