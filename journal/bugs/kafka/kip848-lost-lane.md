# A KIP-848 consumer of librdkafka's stood still after it lost a lane

**Replaced.** Every KIP-848 client now gets `UNKNOWN_MEMBER_ID`, so that no answer depends on its name. The test is `TestKIP848ConsumerIsNotToldToRetryACommitOfALaneThatItHasLost`.

**How it showed.** The gateway ended a lane's epoch while the consumer had handled a record and not committed it. The consumer got nothing more for 43 s.

**Cause.** librdkafka commits before it lets go of a lane. The gateway answered `STALE_MEMBER_EPOCH`, which librdkafka retries for its session timeout, and it takes up no new assignment meanwhile.

**Fix.** A client that names librdkafka gets `REBALANCE_IN_PROGRESS`, as under the classic protocol. On real processes, with librdkafka 2.14, the same wait was then 0.2 s.

**Test.** `TestLibrdkafkaIsNotToldToRetryACommitOfALaneThatItHasLost`.

**What is left.** By their sources, franz-go retries the old error for 5 s, and Java's client 4 retries it in an automatic commit until that commit's deadline. Neither was run. Java keeps that error, which it turns into the `CommitFailedException` that programs expect.

**Found by** a tester, a model that did not write the code, on real processes, and traced by the model that was fixing the gateway's consumers.
