# A Kafka look-up by time passed over lost events

An independent tester of reads (a model) found it on real processes. It has no row in the list of known faults.

**How it showed.** `kcat -o s@T` started behind four events that were sent after T and voted lost, so it was never told of them.

**The cause.** A lost record is dated 1970, and the search took that for its timestamp.

**The fix.** A search gives the lost events that come just before its answer, or that end the lane.

**An attempt that failed.** At first no search passed a lost event. A reader that looked its end up by time then stopped there in silence, as `reads-agree.txtar` showed.

**Test.** `lost-events.txtar` failed before, and the finder's script passes.

**A later event with an earlier timestamp** still hid the lost one, as happens whenever two producers share a lane. A search now passes lost events only if the next kept one was also appended before its time. Otherwise it is refused, and the log names the offset. `TestALookUpByTimePassesNoLostEventThatWasAppendedAfterIt` failed before. In a lane of backdated records, most look-ups past a lost event are refused.

**What is open.** A lost event that was dated later than its successor was appended is still passed. To allow for that, every look-up past a lost event would have to fail for as long as any archive keeps its place. `TestALookUpByTimePassesNoLostEventThatWasDatedAhead` is marked.
