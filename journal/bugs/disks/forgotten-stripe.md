# A forgotten Kafka producer was killed, or acknowledged with nothing stored

**How it showed.** A producer had lost its name, and outlived the gateway. After it wrote to a new lane, its next batch in an old lane got `OUT_OF_ORDER_SEQUENCE_NUMBER`, at which librdkafka stops for good. For a quarter of all sequences the batch was taken for a retry instead, and acknowledged.

**The cause.** The first batch in the new lane made a fresh cursor, whose zeros were believed of all 57 lanes of the stripe.

**The fix.** A cursor shows which lanes it has seen, and whether its owner may have had an earlier one. No batch is taken for a retry in a lane that it never saw. If there may have been an earlier cursor, such a batch is judged as if there were no cursor: it gets `UNKNOWN_PRODUCER_ID`, or `UNKNOWN_SERVER_ERROR` if it may be a retry.

**A gateway that may not read.** After a restart it [refuses a stored retry](../kafka/reused-sequences.md), since it cannot compare the records. `TestRetryLearnsItsOffsetThroughAGatewayThatMayNotRead` is marked as a known bug. A cursor cannot hold the offset, since it is signed before the events are ordered.

**Tests.** `TestForgottenProducerIsNotBlamedForAGapOnceItHasUsedANewLane` and `TestForgottenProducersNewBatchIsNeverTakenForARetry`.

**Cost.** None that is known.

**A second try at breaking it.** That covered released gateways before and after this one, and counts that wrap. The first form of the fix [failed at both](../kafka/gateway-rollback.md).

**Found by** the models that reviewed the third release.
