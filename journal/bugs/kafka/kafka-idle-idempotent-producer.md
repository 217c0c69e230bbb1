# An idle idempotent producer was not told of a recovery's loss

**How it showed.** A producer had a record acknowledged, and was idle while a recovery gave it up. franz-go then got the same offset for its next record, and no error. Other clients saw only a gap in their sequences, and only in that lane.

**Cause.** Only the producer's open session could tell of the loss, and the gateway closes that when the client hangs up or is idle.

**Fix.** The gateway keeps the offsets that it has acknowledged to each producer id, and checks them after a recovery, [as it does for other producers](kafka-plain-producer.md).

**Test.** `TestOnlyTheIdempotentProducersThatLostRecordsAreToldThoughTheyHungUp`.

**Cost.** These producers count towards the 65,536 that are remembered. One whose acknowledgement was sent and never arrived gets the error too, where its retry could have been stored.

**A refusal that never arrived.** At first the error was sent once, and could be lost with its connection. Kafka's protocol has no receipt for an answer, but a connection's answers come in order. So the loss is now kept, and each connection of the producer is refused before it is served. franz-go ignores the answer to a batch behind one that it must retry, so such a batch is told to retry too, and the first gets the error. The tests were in `recovery_idempotent_test.go` (deleted in 27c97547). On real processes, with the first refusal dropped, franz-go, sarama, librdkafka, KafkaJS and kafka-go were all told. The cost is that a producer that goes on has a batch fail on each new connection.

A gateway that starts after the loss [refuses the topic](kafka-untold-loss.md#a-gateway-that-started-after-the-loss).

**Found by** a tester, a model that did not write the code, on real processes.
