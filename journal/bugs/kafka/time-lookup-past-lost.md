# A Kafka look-up by time passed over lost events

An independent tester of reads (a model) found it on real processes. It has no row in the list of known faults.

**How it showed.** `kcat -o s@T` started behind four events that were sent after T and voted lost, so it was never told of them.

**The cause.** A lost record is dated 1970, and the search took that for its timestamp.

**The fix.** No search passes a lost event. The times of its neighbours would be a guess, since producers choose timestamps.

**Test.** `lost-events.txtar` failed before, and the finder's script passes.

**Cost.** While a lane keeps a lost event, every later time leads to it, and the reader must pass over what is older.
