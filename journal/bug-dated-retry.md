# The gateway took a record with another timestamp for a retry

**How it showed.** A KafkaJS standing order sent `rent 900` with its due date as the timestamp. February's was stored, but its send failed. March's got February's sequence, was acknowledged with February's offset, and was never stored. So was a record with the header `id=7`, in place of the same record followed by one with the key `id` and the value `7`.

**The cause.** The comparison left out timestamps, since KafkaJS dates each retry anew. Its digest also did not mark where a record ends.

**The fix.** A client dates a retry anew only by its clock. So two timestamps may differ only if each is within 15 minutes of its own record's arrival, which for a record read from the lane is the time of its block. Other timestamps get `UNKNOWN_SERVER_ERROR`, since they may also be a retry from a wrong clock. The digest counts each record's headers.

**Tests.** Those of `appender/dated_retry_test.go`.

**Cost.** A retry that is dated anew is refused, and not stored again, if its client's clock is over 15 minutes off. So is one that must be looked up in the lane, if the first try waited that long for its block. A retry that keeps its timestamps is not affected.

**What is left.** If the two records are equal and both are dated in the present, the second is still acknowledged and lost. KafkaJS then sends just what it sends for a retry: the same id, epoch, sequence and contents, and a later date. Refusing both would fail every retry of a default KafkaJS producer whose answer was lost. The gateway could know of a failure that its own answer caused, but not of a client that ran out of retries, so that would not close the case, and it was not built. An id in each record does close it. `TestEqualPaymentOfThePresentUnderAStoredSequenceIsNotLost` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.
