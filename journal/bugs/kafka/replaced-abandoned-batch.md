# A later try made the gateway forget an abandoned batch

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. No producer's records are compared with another's, so a new id can double a record, as in Kafka.

**How it showed.** A batch was stored, and its client got an error. The client sent other records under the same sequence, as KafkaJS does, and those were refused. A new producer then sent the first batch again, and it was stored twice. So it was if the new producer came while a retry of the batch was unanswered.

**The cause.** The gateway [keeps the hashes of abandoned batches](renumbered-records.md), one batch for each sequence. Any later batch with that sequence took its place, and did not count as abandoned until it had failed too.

**The fix.** A batch gives way only to one that was sent on, to any once it is known not to be stored, or to its equal, which stays abandoned.

**Tests.** `TestOtherRecordsUnderItsSequenceDoNotLetANewProducerDoubleAnAbandonedBatch` and `TestRetryOnItsWayDoesNotLetANewProducerDoubleAnAbandonedBatch`.

**Cost.** None that is known.

**Found by** a model that read the code, and reproduced by the model that was fixing it.
