# A Kafka producer that may not read its topic was told of a loss that never was

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

It came with bbab6a06.

**How it showed.** Idempotent producers sent steadily to a topic that their member may write but not read, through a recovery that lost nothing. franz-go, sarama, librdkafka and KafkaJS all got `TOPIC_AUTHORIZATION_FAILED`, in 4 runs of 4. Many more records then failed with `UNKNOWN_SERVER_ERROR`: up to 1,428 in all for franz-go, which was told that up to 39 stored records had failed. Nothing acknowledged was lost, doubled or reordered. No record failed before that commit, on a readable topic, or without a recovery.

**The causes.**

1. The gateway checks what it has acknowledged by asking the brokers where the lanes ended in the last kept block. They refused a member that may not read the topic, and the refusal counted as a loss.
2. The gateway [dropped every receipt from before a recovery](kafka-retry-after-recovery.md), and cut short the sends that the recovery had held up. Their retries had to be looked for in the lane, which gave `UNKNOWN_SERVER_ERROR`.

**The fix.** Brokers tell a topic's writers where its lanes ended, but only in the last three blocks that a recovery kept. The gateway lets a session from before a recovery finish its sends, and keeps its receipts if the cluster's cursor has them all. That is proof only from version 4 of the rules, under which a lost batch is not executed again.

**It came back once.** Brokers at first answered only for the very last block. When the gateway began to [ask about the last one that cannot have been replaced](kafka-replaced-block.md), it took their refusal for a loss. The first test below failed so in 2 of 17 runs under the race detector.

**An option that lost, on paper.** The height of a batch's result would need no question. But one proof covers a run of results, so it is only an upper bound, and could still report a false loss.

**Tests.** Those of `recovery_write_only_test.go` (deleted in 27c97547), and `TestAWriterThatMayNotReadLearnsOnlyTheEndsThatARecoveryWentOnFrom`.

**Cost.** A writer can learn the lanes' ends at each recovery, much as it learns the present ones by appending. Each session's first batch after a recovery waits for one more ordered request. Until the vote for version 4, a retry from before a recovery still needs the right to read, and brokers of earlier releases do not answer the question.

**Found by** a tester, a model that did not write the code, on real processes.
