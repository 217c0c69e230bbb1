# A Kafka producer that may not read its topic is told of a loss that never was

This bug is open. It came with bbab6a06.

**How it showed.** Idempotent producers sent steadily to a topic that their member may write but not read, through a recovery that lost nothing. franz-go, sarama, librdkafka and KafkaJS all got `TOPIC_AUTHORIZATION_FAILED`, in 4 runs of 4. Many more records then failed with `UNKNOWN_SERVER_ERROR`: up to 1,428 in all for franz-go, which was told that up to 39 stored records had failed. Nothing acknowledged was lost, doubled or reordered. No record failed before that commit, on a readable topic, or without a recovery.

**Causes.** Both were read from the code and the gateway's log.

1. The gateway checks what it has acknowledged to each producer id. Unless it has dated that by a block that the recovery kept, `lostOf` asks the brokers where the lanes ended. They refuse a member that may not read the topic, and the refusal counts as a loss. Before, the renewal of the producer's session answered without reading. Producers that are not idempotent use the same check, but were not tried on such a topic.
2. `acknowledged.note` answers a batch that succeeded across the recovery with `REQUEST_TIMED_OUT`. The session is opened again without its receipts, so the retry must be looked for in the lane, which the member may not read. That gives `UNKNOWN_SERVER_ERROR`.

**Why bbab6a06 is kept.** Without it, [a retry is acknowledged and not stored](bug-kafka-retry-after-recovery.md), and [an idle producer is never told of a real loss](bug-kafka-idle-idempotent-producer.md). A false acknowledgement is worse than a false refusal.

**Attempts.** No fix was tried. The brokers could let a topic's writers ask for its ends, or the gateway could take the renewal of an open session as proof that its sends and receipts were kept.

**Test.** `TestAProducerThatMayNotReadIsNotToldOfALossByARecoveryThatLostNothing` is marked as a known bug. It shows the first cause. The second has no test.

**Found by** a tester, a model that did not write the code, on real processes.
