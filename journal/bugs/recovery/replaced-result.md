# A producer was not told that a recovery had moved its events

**How it showed.** A recovery [put an old lock in the place of a block](framed-after-recovery.md#statements-that-name-one-history-and-are-of-two), and both had a producer's batch. The producer had been told offset 1, the log now had the event at offset 0, and the producer went on with no error. By a reading of the code, a batch that one block appended and the other turned back could likewise be lost or doubled.

**Cause.** After a recovery a producer told the cluster only how many batches had been acknowledged.

**Fix.** It now sends the running hash of their results too, when it takes its session up again and when it closes it. A session keeps the running hash of the results that it has forgotten, so execution can work out the same hash, and ends the session with `ErrHistoryLost` if the two differ. That holds at any depth, and so for [an undone recovery's lock](undone-lock.md) too.

To send only the last result would have missed an earlier batch that moved in another lane.

**Tests.** `TestAProducerIsToldIfARecoveryKeptItsBatchAtAnotherOffset` failed without the fix. `TestASessionGoesOnAfterARecoveryOnlyIfItsProducerWasToldItsResults` changes each result in turn, across a checkpoint.

**Cost.** It changes execution under version 4 of the rules, with a field in two requests and 35 bytes for each session in a checkpoint. Brokers and producers hash each batch's result once more. The machine was too busy for `BenchmarkExecute` to show what that takes. A session that was opened before the vote has no such hash, and is judged by the count alone.

**Found by** a model that read the code.
