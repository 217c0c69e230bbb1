# A consumer was not told that its last events were replaced

**How it showed.** It was found by reading, and then given tests. A recovery [can put an old lock in the place of either of its last two kept blocks](framed-after-recovery.md#statements-that-name-one-history-and-are-of-two). Clients took everything below the recovery's first block for kept. So a consumer that had handled events of the replaced block was told only if their date gave them away. A reader that had taken a lane's end from that block could skip the events that then filled the gap, and a ledger search could join pages of two histories.

**Fix.** A consumer that has verified events in those blocks asks the brokers where each such lane ended, and for its running hash there. A reader also asks about the ends that it began from. A ledger search has nothing to compare, so it stops if it has given an entry, and otherwise starts again.

To count those blocks as lost for everyone would have stopped every busy consumer at a recovery that lost nothing.

The fix at first stopped a reader that had missed nothing, if it was away until retention had removed its last events. Brokers could then no longer say where the lane had ended. A tester, a model that did not write the code, found that on real processes. Such a consumer now asks for the running hash alone, which brokers keep for a lane's start.

**Tests.** `TestAConsumerWhoseLastEventsHaveExpiredStopsOnlyIfARecoveryReplacedThem`, `TestAnEndWithNoRunningHashIsNotTakenForKeptOnceItHasExpired`, `TestAConsumerStopsIfARecoveryReplacedTheBlockOfItsLastEvents`, `TestAReaderStopsIfARecoveryReplacedTheBlockThatItTookTheEndsFrom` and `TestALedgerScanDoesNotRestOnABlockThatARecoveryMayHaveReplaced`.

**Cost.** A consumer that was busy at a disaster makes one query after the recovery, or up to three if retention has removed those blocks. It then still stops with `ErrHistoryLost` where nothing is left to compare: if events that it has not read have expired too, or if it took an end from those blocks and has verified nothing in that lane.

**Beside brokers of the third release.** They give no running hash in an answer, so at first only the ends and dates were compared. A consumer now fetches each lane again from its last verified event, as a worker of its group if it is one, and checks that the later events lead from its own running hash to the brokers'. It waits for as long as they cannot send those. `TestAConsumerStopsIfBrokersOfTheThirdReleaseReplacedItsLastEventsWithAsMany` failed without that. The cost is one more connection to each broker, and some events of each lane fetched twice.

[An undone recovery](undone-lock-delivered.md) showed that the last two blocks are not the only ones to compare.

**Found by** a model that read the code.
