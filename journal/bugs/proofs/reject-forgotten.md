# A rejection in mid-batch was forgotten

**How it showed.** A worker was told to stop during a call for offsets 0 to 9, which returned `Reject(5)`. It left in good order, nothing was listed as rejected, and the next owner settled event 5.

**Cause.** A commit covers a run of offsets, so a rejection waits in the worker until the events before it are handled. The worker released a wanted lane without looking at those, and also cleared them when it gave up large events to fetch them again.

**Fix.** A wanted lane is released only once no rejection waits, and until then the handler gets the events before the last one. Rejections are kept through a refetch (`client/worker/runner.go`).

**Tests.** `TestARejectionInMidBatchOutlastsAnOrderlyHandoff` and `TestARejectionInMidBatchOutlastsARefetch`.

**Cost.** Such a handoff takes a call more for each rejection. If those calls keep failing, the lane is taken at `handoff_deadline`, and the loss says so.

**What no client can keep.** A kill, or a lane that is taken, loses the rejection with all else that was not committed. The manual says so.

**Found by** a tester, a model that did not write the code, on real processes.
