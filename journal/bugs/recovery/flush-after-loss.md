# An idle producer had no way to hear of a loss

**How it showed.** A recovery gave up five payments that the example's producer had sent. It ran on with no error, so they were not sent again until a new payment made it fail.

**Cause.** The client knew of the loss, but told only the next send and `Close`. `Flush` went on saying that every send was appended.

**Fix.** `Flush` fails with `ErrHistoryLost` once the client knows. The example calls it whenever it has nothing to send, exits, and goes on from the cluster's cursor at its next start.

**Tests.** `TestFlushFailsOnceARecoveryHasGivenUpAnAcknowledgedSend`, and the example's `TestAnIdleProducerStopsWhenARecoveryGivesUpItsPayments`.

**Cost.** None. Like `Close`, it needs the fourth rules to learn of lost sends.

**Found by** a tester, a model that did not write the code, on real processes.
