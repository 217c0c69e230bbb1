# The Kafka gateway gave a lane's end from before an acknowledged append

**Closed** by [ends from a quorum's answers](../../decisions/ends-without-a-block.md). No question shares an earlier answer now.

| Deleted test | Successor |
|---|---|
| `TestEndsThatASaramaProgramAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged` and `TestEndsThatAClientWithNoNameAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged`, which were marked | `TestEndsThatAConsumerAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged` runs the same steps under both names, and passes |

The rest of this file is from before that change, and the decision names the successors of its other tests.

An independent reviewer of the journal (a model) found it. It is the exception that the first fix, below, left.

**The fix.** A consumer's question shares an answer only after four others with no pause, and only if it has not asked the same in that run. `TestEndOfANewlyAssignedLaneCoversWhatWasJustAcknowledged` failed before. A sarama consumer starts up to four blocks later.

**An attempt that failed.** Going by the run of questions alone still gave old ends to a program that asked about one lane again and again.

**Then only sarama shared,** or a client that gives no name, as sarama can be set to. franz-go also asks on its heartbeats' connection, and `TestEndsThatAConsumerAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged` failed before for it. Each of its questions took a block.

**What that left open.** A sarama program that asked about many new lanes in turn looked like its library starting up, and could be given an old end.

**A lead, on paper.** A true end takes a round trip to a quorum, and sarama has one question under way for each broker. If it were shown the gateway as many brokers, its questions would come side by side, and could share blocks. That would also spread its producers over many connections, whose order at a split goes by one. It was not built.

## Before that

**How it showed.** A confluent-kafka consumer that was fetching asked for the ends of four lanes. A payment to another lane was then acknowledged, and that lane's end came back without it, in 4 of 15 tries.

**Cause.** Questions that came with no pause [shared one answer](../../decisions/kafka.md#sarama-asks-about-one-lane-at-a-time) of the cluster's. The time that a fetch waited on the same connection did not count as a pause. Nor does the lack of a pause prove much, since another thread may have appended.

**Fix.** Each question about an end is put to the cluster. The exception is a group's consumer that asks, on the connection of its heartbeats, about a lane that it has been assigned and has yet to fetch. Those [share an answer for up to a second](sarama-never-starts.md). For questions about starts, a pause now runs from the answer to the last question.

**Why that exception stayed.** sarama asks so about each new lane in turn. At one block for each, 512 lanes took 27 s, which is far beyond the stall age. Such an end covers all that was acknowledged before the run of questions began, which is after the assignment.

**Tests.** `TestEachQuestionAboutAnEndOutsideGroupsIsPutToTheCluster` and `TestTimeInAFetchIsAPauseInAWalk`. On real processes, the first case was then stale in none of 15 tries.

**Cost.** A sarama reader outside groups waits one block for each lane as it starts. A group's consumer started on 512 lanes in 0.93 s, against 0.80 s, on four shared cores.

**Found by** a tester, a model that did not write the code, on real processes.
