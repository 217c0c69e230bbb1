# A consumer was not told that its last events were replaced

**How it showed.** It was found by reading, and then given tests. A recovery [can put an old lock in the place of either of its last two kept blocks](bug-framed-after-recovery.md#statements-that-name-one-history-and-are-of-two). Clients took everything below the recovery's first block for kept. So a consumer that had handled events of the replaced block was told only if their date gave them away. A reader that had taken a lane's end from that block could skip the events that then filled the gap, and a ledger search could join pages of two histories.

**Fix.** A consumer that has verified events in those blocks asks the brokers where each such lane ended, and for its running hash there. A reader also asks about the ends that it began from. A ledger search has nothing to compare, so it stops if it has given an entry, and otherwise starts again.

To count those blocks as lost for everyone would have stopped every busy consumer at a recovery that lost nothing.

**Tests.** `TestAConsumerStopsIfARecoveryReplacedTheBlockOfItsLastEvents`, `TestAReaderStopsIfARecoveryReplacedTheBlockThatItTookTheEndsFrom` and `TestALedgerScanDoesNotRestOnABlockThatARecoveryMayHaveReplaced`.

**Cost.** A consumer that was busy at a disaster makes one query after the recovery, and stops with `ErrHistoryLost` if retention has removed the answer.

**What is left.** Brokers of the third release give no running hash, so beside them only the ends and dates are compared. To stop instead would stop every busy consumer of those brokers at a recovery that lost nothing. `TestAConsumerStopsIfBrokersOfTheThirdReleaseReplacedItsLastEventsWithAsMany` is marked as a known bug.

**Found by** a model that read the code.
