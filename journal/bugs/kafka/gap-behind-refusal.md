# librdkafka stopped for good after one of its batches was refused

It had been suspected before. An independent tester of clients (a model) then met it in 3 of 11 runs with splits and faults.

**How it showed.** An idempotent producer died of a "sequence desynchronization", just after a refusal that is not retried.

**The cause.** When a connection breaks, librdkafka counts the batches on it as stored. If the retry of one is refused, the batch behind it leaves a gap that the client does not expect, and `OUT_OF_ORDER_SEQUENCE_NUMBER` is then fatal.

**The fix.** librdkafka opens an epoch after any refusal, so it is told only to send that next batch again.

**Test.** `TestLibrdkafkaIsToldOfNoGapBehindARefusedBatch` failed before. On real processes, a proxy dropped a batch with a misplaced key and broke the connection. librdkafka 2.0.2 died so before, and now has only that record fail. Two runs of eight producers through splits had not shown it. Another run, over TLS on a private topic, was not repeated.

**Cost.** None is known.
