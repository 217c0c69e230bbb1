# Readers shunned a voter that was yet to leave

An independent tester who checked a record of clients' requests (a model) found it.

**How it showed.** A swap waited for a candidate that had not started. With only f+1 brokers up, of which the leaver was one, a read by offsets got nothing.

**The cause.** Every consumer avoided a leaver, since its vouchers could cease to count while a commit is on its way. A reader has no vouchers.

**The fix.** Only workers avoid it. They need a quorum anyway, and with at most f faults that has f+1 honest voters beside the leaver.

**Test.** `TestAReadGoesOnWithAVoterThatIsYetToLeave` fails without the fix, and the tester's case passes.

**Cost.** A reader may have to change a source when the leaver goes. No attempt failed.
