# A Kafka producer can be told of a loss though only the proof of its record was given up

**How it showed.** A test of a recovery that loses nothing failed once while its process was being paused. With the gateway cut off while the record was stored, it failed in four runs of four.

**Cause.** The gateway [reports a loss if a producer was told of a block later than all that a recovery kept](bug-kafka-replaced-block.md). It takes the time from the root that proves a batch's result. If it loses its connection and asks again, a later root proves that. So a recovery that keeps the batch's block and gives up the root's refuses the producer, which must be started again. Nothing is lost or stored twice.

**It is open.** A result names neither the height nor the time of its own block, so telling them apart needs a change to what brokers sign. That was not tried. To ignore the root's time would hide real losses. `TestProducerIsNotToldOfALossIfOnlyTheProofOfItsRecordWasGivenUp` is marked.

**Found by** a model that paused the tests.
