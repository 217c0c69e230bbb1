# A lane whose batches took long was never committed

**How it showed.** Two members ran `consume --exec` with a command that took 0.1 s a line, on a backlog of 1,000 events. The lane was moved as stalled before the batch was through, and the command was ended at the handoff deadline. The next owner began the same batch, and so on for good. A Go worker with the default `MaxBatch` was no different.

**Cause.** A call commits all or nothing, and its size took no account of the calls that had been cut off.

**Fix,** [since replaced](full-batch-is-cut-off.md). Once a worker has had a call cut off at the deadline, each of its lanes goes on with one event a call. A lane's batches then double for as long as their events add less than a quarter of the deadline to the time of its quickest call (`sdk/batchsize`). A further cut starts that lane from one event again. But if the worker has had calls succeed and all were slow, a cut only halves that lane's batches, since a command that took 20 s whatever its batch nearly stopped without that.

**What else was weighed.** To begin every worker at one event would spare the first cut, but would change the batches of every program that has no such trouble. To go by a call's whole time would hold a command that is slow to start at one event a run.

**Tests.** `TestALaneWhoseBatchesOutlastTheHandoffDeadlineIsCommittedInTheEnd` and `TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls`.

**Cost.** Each worker is still cut off before it learns, and that batch comes again. Each of its lanes then takes ten calls to come back to full batches. A single event that takes longer than the stall age and the deadline together still needs a group with longer ones.

**Found by** a tester, a model that did not write the code, on real processes.
