# A holder could commit past a private event by looking beyond it

**How it showed.** A held lane waited at an event that only other members could open. Its caller peeked at a later offset and committed, and the group listed the payment as rejected. A bridge that resumes from an offset of its own does just that.

**Cause.** A later `Peek` was taken as a choice to pass the event, as it is for a reader.

**Fix.** A held lane goes on waiting, with `ErrNoReadingKey`. It passes the event only if `CommitPast` names it in a gap, which is how a holder rejects any event on purpose, with or without its key.

**Test.** `TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan` had required the passing. It now forbids it, and fails without the fix.

**Cost.** A program that meant to pass such events must name them.

**Found by** an independent tester of clients (a model), by reading.
