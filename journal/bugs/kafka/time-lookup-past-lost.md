# A Kafka look-up by time passed over lost events

An independent tester of reads (a model) found it on real processes.

**How it showed.** `kcat -o s@T` started behind four events that were sent after T and voted lost, so it was never told of them.

**The cause.** A lost record is dated 1970, and the search took that for its timestamp.

**The fix.** A search gives the lost events that come just before its answer, or that end the lane.

**An attempt that failed.** At first no search passed a lost event. A reader that looked its end up by time then stopped there in silence, as `reads-agree.txtar` showed.

**Test.** `lost-events.txtar` failed before, and the finder's script passes.

**A later event with an earlier timestamp** still hid the lost one, as happens whenever two producers share a lane. A search now passes lost events only if the next kept one was also appended before its time. Otherwise it is refused, and the log names the offset. `TestALookUpByTimePassesNoLostEventThatWasAppendedAfterIt` failed before. In a lane of backdated records, most look-ups past a lost event are refused.

**A lost event that was dated ahead** was still passed, since that rule guessed its timestamp from when its successor was appended. Nothing that remains of a lost event bounds its timestamp, so a search now passes none. `TestALookUpByTimePassesNoLostEventThatWasDatedAhead` failed before.

**Cost.** In a lane with a lost event, every look-up of a time that is later than the next record's is refused, for as long as the brokers or an archive keep that place. The log gives the way forward. `lookUpPastLost` and `lost-events.txtar` had demanded an answer for such a time, and now demand the refusal. `reads-agree.txtar` allows it for just those times.
