# After a recovery the gateway told the wrong Kafka producer

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** A producer that was not idempotent had a record acknowledged, and a recovery gave it up. A new producer then wrote to the topic first, and got `TOPIC_AUTHORIZATION_FAILED`. The one that had lost the record went on with no error.

**Cause.** A topic's plain producers share one session, whose `ErrHistoryLost` went to whoever sent next. A session that had been closed as idle told nobody.

**Fix.** The gateway keeps the highest offset of each lane that it has acknowledged on each connection. At that connection's first batch after a recovery, it finds out whether those were kept, [as it does for consumers](kafka-untold-loss.md). If not, it refuses the batch and logs the loss. What a closed connection was told passes to its host and client id. Shared sessions are replaced after a recovery, and the loss of one is an error that clients retry.

**Test.** `TestOnlyThePlainProducersThatLostRecordsAreToldOfARecovery`.

**Cost.** The gateway remembers up to 65,536 pairs of connection and topic, and forgets the least recent.

**Another told in its place.** Such a batch names no producer, so at first the next connection with its host and client id got the error, and the producer that had the loss got none. Now [every such connection is told](kafka-idle-idempotent-producer.md), but for those that were open beside the one with the loss when that was told. `TestAPlainProducerThatReconnectsIsToldOfItsLossThoughAnotherHasItsClientID` shows it.

**What is left.** Another program with that host and client id thus has [every batch](kafka-ignored-report.md) of that topic refused on its later connections, until the gateway restarts. Its request is the very one of the producer with the loss, so no gateway can refuse only one of them. `TestAPlainProducerThatLostNothingIsNotToldOfTheLossOfAnotherWithItsClientID` is marked as a known bug. From reading, a producer whose old connection the gateway has yet to see end is told only once it has. One that loses the refusal, and goes on over another connection that it had open, is told when it next opens one.

A gateway that starts after the loss [refuses the topic](kafka-untold-loss.md#a-gateway-that-started-after-the-loss). So does the successor of one that ran through the loss and was killed. For that, a gateway checks all that it has acknowledged as soon as it hears of a recovery, and logs each topic with a loss. The test is `TestAProducerIsToldOfItsLossThoughTheGatewayIsKilledBeforeItsNextBatch`. An orderly restart after that line is taken for the operator's word, and the producer is then told nothing.

**Found by** a tester, a model that did not write the code, on real processes.
