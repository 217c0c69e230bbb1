# A Kafka look-up by time passed over lost events

An independent tester of reads (a model) found it on real processes. It has no row in the list of known faults.

**How it showed.** `kcat -o s@T` started behind four events that were sent after T and voted lost, so it was never told of them.

**The cause.** A lost record is dated 1970, and the search took that for its timestamp.

**The fix.** A search gives the lost events that come just before its answer, or that end the lane.

**An attempt that failed.** At first no search passed a lost event. A reader that looked its end up by time then stopped there in silence, as `reads-agree.txtar` showed.

**Test.** `lost-events.txtar` failed before, and the finder's script passes.

**What remains.** A lost event that its producer had dated later than the next kept one is still passed, since its timestamp is lost with it.
