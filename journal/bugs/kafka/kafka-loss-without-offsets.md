# A producer was not told of the loss of records that had no offsets

**How it showed.** A retry whose records were not side by side was acknowledged with negative offsets. A recovery gave some of them up, and the producer's next batch was served.

**Cause.** The gateway worked out how far it had acknowledged a lane from the offset in its answer.

**Fix.** It goes by where the batch's last record is stored.

**Test.** `TestAProducerIsToldOfTheLossOfRecordsThatWereAcknowledgedWithNoOffsets`.

**Cost.** If a new epoch repeats only the start of such a batch, the whole batch's end counts, so the loss of its other records is reported too.

**Found by** a tester, a model that did not write the code, from reading.
