# An idle idempotent producer was not told of a recovery's loss

**How it showed.** A producer had a record acknowledged, and was idle while a recovery gave it up. franz-go then got the same offset for its next record, and no error. Other clients saw only a gap in their sequences, and only in that lane.

**Cause.** Only the producer's open session could tell of the loss, and the gateway closes that when the client hangs up or is idle.

**Fix.** The gateway keeps the offsets that it has acknowledged to each producer id, and checks them after a recovery, [as it does for other producers](bug-kafka-plain-producer.md).

**Test.** `TestOnlyTheIdempotentProducersThatLostRecordsAreToldThoughTheyHungUp`.

**Cost.** These producers count towards the 65,536 that are remembered. One whose acknowledgement was sent and never arrived gets the error too, where its retry could have been stored.

**What is left.** A gateway that was restarted tells no producer. The error is also sent only once, to a producer of either kind, and may be lost with its connection. Kafka's protocol has no receipt for an answer, and a client that had the error may send the same batch again. No fix for that was tried. `TestAProducerIsToldOfItsLossThoughTheFirstRefusalNeverArrives` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.
