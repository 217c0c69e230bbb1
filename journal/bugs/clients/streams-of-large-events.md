# Large events starved a holder's lanes, or filled its memory

**How it showed.** A holder had 256 lanes with two events of 1 MB each, and pulled only 16. In most runs those got nothing. In the others every lane kept an event, and the heap was 264 to 310 MiB.

**Cause.** There were two. A `Stream` took whatever was ready, so memory grew with the lanes. And the fetcher's loans for lanes whose consumer is waiting did not come straight back: a lane kept one if a copy came after the event was taken, and used it to read ahead.

**Fix.** Such a loan is no longer used to read ahead, and is repaid when the last copy comes (`client/fetch/credit.go`). Stuck lanes can now fill both lenders, which took a worker whose calls never return to 128 MiB, so each has 16 loans and not 32. That worker then had 98 MiB. A stream needs one of 32 places to take more than its lane's share (`bridge_room.go`), and takes no such event until its caller has asked.

A bound alone would let 32 streams that nobody pulls stop the rest, and a stream cannot know whether it will be pulled until it has shown its event. So a stream that keeps its place for about a second, while others wait and the caller asks for events or waits for a commit, drops what it has. If `Peek` asks again, the lane is fetched again, in one of 16 other places.

A held lane goes back to its committed offset, since vouchers need receipts from there. The caller may meanwhile commit what it was shown before. That commit, and a release after it, wait until the events have come again.

**Tests.** `TestLargeEventsThatNobodyPullsAreBoundedAndHoldUpNoOtherLaneOfAHolder`, its twin for a reader, and `TestLanesThatAreStuckKeepNoLoanThatIsForWaitingOnes`. In the first case above, the 16 lanes now have all their events within 16 s on a crowded machine, and the heap, sampled every 4 s, was at most 67 MiB.

**Cost.** Half as many large events are on their way at once, and speed was not measured. A lane's first large event can wait about a second for each 32 lanes ahead of it that are looked at and never pulled. A caller that keeps looking at more than 48 such lanes has up to 16 events a second fetched again. With small events, a stream holds up to its lane's share beside the fetcher's, as a worker does. A tester saw the worst wait of busy lanes beside slowly polled ones rise from 0.2 to 3.2 s, and from 1.4 to 14 s when events are peeked again.

**An attempt that failed.** At first a source that was behind always borrowed from the loans for waiting lanes. The lane's other sources could then not read ahead until it had repaid, and `TestEveryEventArrivesThroughRandomFaults` failed. Such a lane now takes a loan for reading ahead whenever one is free.

**Two bugs of that fix.** A caller that visited 128 lanes in turn, 10 s a round, never got the events of 96. Each copy that was fetched again was dropped, unshown, before the caller came back. Such a copy is now kept until the caller has asked twice for a stream in line without asking for this one, which a caller that goes round never does. For callers with uneven paces, each copy that is dropped unshown doubles the next one's time. Never dropping them would let 16 abandoned streams stop all others. The tests are in the root's `internal_test.go`. The cost is that a slow caller needs more rounds than with unbounded memory, and that a slow lane which is then abandoned keeps its place for longer, once.

Also, `Peek` below a held lane's commit, after a drop, returned nothing and fetched for ever, 921 MB in 15 s. The lane can go back only to its commit, so the stream always found events missing. `Start` now moves up to the commit, and such a `Peek` gives `ErrInvalid`. The test is `TestPeekBelowACommitGivesTheEventOrSaysThatItIsGone`.

**A commit waited behind lanes that nobody pulled.** With 900 lanes looked at and never pulled, and one broker killed, a commit took 42 s, and could miss a handoff's deadline. A new source had to send the events again in order to vouch, and waited for a loan at the back of the line. A lane that a commit waits for now gets the next loan, and the same case takes under a second. The test is `TestALaneThatACommitWaitsForGetsTheNextLoan`.

**Found by** a tester, a model that did not write the code, on real processes.
