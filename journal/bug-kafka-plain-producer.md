# After a recovery the gateway told the wrong Kafka producer

**How it showed.** A producer that was not idempotent had a record acknowledged, and a recovery gave it up. A new producer then wrote to the topic first, and got `TOPIC_AUTHORIZATION_FAILED`. The one that had lost the record went on with no error.

**Cause.** A topic's plain producers share one session, whose `ErrHistoryLost` went to whoever sent next. A session that had been closed as idle told nobody.

**Fix.** The gateway keeps the highest offset of each lane that it has acknowledged on each connection. At that connection's first batch after a recovery, it finds out whether those were kept, [as it does for consumers](bug-kafka-untold-loss.md). If not, it refuses the batch and logs the loss. What a closed connection was told passes to its host and client id. Shared sessions are replaced after a recovery, and the loss of one is an error that clients retry.

**Test.** `TestOnlyThePlainProducersThatLostRecordsAreToldOfARecovery`.

**Cost.** The gateway remembers up to 65,536 pairs of connection and topic, and forgets the least recent.

**What is left.** Such a batch names no producer. Once a connection has closed, the next with its host and client id gets the error, and that may be another program's. Refusing all of them until a restart would stop every later program that has a library's default id. The producer that had the loss is then told nothing, though the gateway logs it. `TestAPlainProducerThatReconnectsIsToldOfItsLossThoughAnotherHasItsClientID` is marked as a known bug.

A gateway that starts after the loss [refuses the topic](bug-kafka-untold-loss.md#a-gateway-that-started-after-the-loss).

**Found by** a tester, a model that did not write the code, on real processes.
