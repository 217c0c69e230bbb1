# Records of a retry that was split were stored again in a new epoch

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. A retry must have a stored batch's very sequences, as in Kafka.

**How it showed.** A producer retried an unanswered batch in two parts, and then sent the records again in a new epoch. Some were stored twice, or a new, equal record was taken for one of them and lost. It was shown in a test, and not with a stock client.

**Cause.** The gateway listed unanswered batches as if none overlapped. The second part was listed beside the whole, so its records were expected twice. An answer to the first part struck off the whole.

**Fix.** Records are matched and struck off by their sequences, whichever listed batches hold them.

**Test.** `TestRecordsOfARetryThatWasSplitAreStoredOnceInANewEpoch`.

**Cost.** None is known.

**Found by** a tester, a model that did not write the code, from reading.
