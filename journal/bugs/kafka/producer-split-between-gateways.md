# A program whose connections reach two gateways aborts every transaction (open)

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

**How it showed.** At 8a5b2a5d, a proxy sent new connections to one of two gateways, and changed it now and then. In two of five runs the group still had events to settle 50 s after the last fault: 249 and 10. No transaction was torn, doubled or falsely answered.

**Cause.** Only the second run's logs were kept. They show three programs whose open connections led to different gateways. A librdkafka consumer was in its group through one and sent offsets through the other, which the manual forbids. Two franz-go producers, one with no consumer, got `TRANSACTION_ABORTABLE` some 720 times in all, with the gateway's reason that the producer had started through another gateway. By reading, each abort renewed the producer at one gateway while its batches went on reaching the other, and nothing closes either connection. A Java program went on committing.

The manual asks for one gateway for a consumer's connections, and for a producer and its consumer. It did not say that a transactional producer's own connections need one too, and now does.

**Why it is open.** It was found in the last check of the build. A gateway could close a connection on which it keeps giving that refusal, but a balancer might split the client again.

**Test.** It has none in the repository.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
