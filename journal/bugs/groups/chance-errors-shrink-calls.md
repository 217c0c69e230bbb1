# A handler that now and then returned an error fell behind

**How it showed.** Calls took 0.3 s and 2 ms an event, and one in ten failed by chance. At 220 events/s the delay grew to 15 and 18 s within 70 s. 0b27131f stayed at 3 to 4 s.

**Cause.** [The fix for batches that time out](timed-out-batch-never-shrinks.md) took every error for the handler's own deadline, and held later calls under that length. Each chance failure lowered it again.

**Fix.** Only `context.DeadlineExceeded`, or a third failure in a row at one offset, counts as a deadline. The delay then ended at 2.2 to 3.9 s in four runs. With two failures in a row, it was still 10.6 s.

**Test.** `TestOnlyAnErrorThatComesAgainShrinksBatches`.

**Cost.** A handler whose timeouts have another error fails three times for each halving.

**Found by** a model that tested that fix and wrote none of it, on real processes, before any release had it.
