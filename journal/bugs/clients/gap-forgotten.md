# A held lane forgot the part of a gap that it had yet to receive

An independent tester of clients (a model) found it.

**How it showed.** After `Peek(5000)`, `CommitPast` with the gap below 5,000, and `Commit(5001)`, the group had passed 4,746 events that nobody handled and that were not listed as rejected.

**The cause.** A commit stops at what the stream has received. `CommitPast` cut its gaps there too, and dropped the rest, so the next commit counted those events as handled.

**The fix.** The lane keeps each gap, with its reason, until a commit has passed it. `Rewind` drops those that are left, since it gives their events again.

**Test.** `TestAGapIsListedThoughItsEventsComeAfterItsCommit` fails without the fix, and the tester's case passes.

**Cost.** Only the memory of those gaps. No attempt failed.
