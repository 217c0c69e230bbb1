# A Kafka producer could be told of a loss though only the proof of its record was given up

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** A test of a recovery that loses nothing failed once while its process was being paused. With the gateway cut off while the record was stored, it failed in four runs of four.

**Cause.** The gateway [reported a loss if a producer was told of a block later than all that a recovery kept](kafka-replaced-block.md). It took the time from the root that proves a batch's result. If it loses its connection and asks again, a later root proves that. So a recovery that kept the batch's block and gave up the root's refused the producer, which had to be started again. Nothing was lost or stored twice.

**Fix.** The gateway no longer goes by times. It asks where the lane ended in the last block that the recovery cannot have replaced, which shows the losses that they did.

**Test.** `TestProducerIsNotToldOfALossIfOnlyTheProofOfItsRecordWasGivenUp`.

**Cost.** This has none beyond that of the question about the replaced block.

**Found by** a model that paused the tests.
