# `Run` returned before its last callbacks

This was found by reading the journal. An independent tester of clients (a model) showed the case of `OnLoss`.

**How it showed.** When a leave timed out, `Run` returned before `OnLoss` had been called for its lanes, so a program that then exited never heard of them.

**The cause.** The handover and the wait for callbacks shared one deadline. A leave that times out queues its losses only once that has passed.

**The fix.** The callbacks get what is left of `LeaveTimeout`, and at least a second. Waiting for them without a bound was not chosen, since they may block. The comments of `Run` and `Read` now also name `ErrHistoryLost`.

**Test.** `TestALeaveThatTimesOutTellsOfEachLossBeforeRunReturns` fails without the fix, and the tester's case passes.

**Cost.** If a callback blocks, `Run` can take a second longer than `LeaveTimeout`.

**A late result.** If a leave succeeded but the result of its last commit outlasted `LeaveTimeout`, `Run` returned nil and `OnCommit` never got that commit. But a leave succeeds only if its releases were accepted, and each of those credits its epoch with everything below it. So the worker now reports whatever it has not yet reported of those lanes as it stops. That may give several commits as one. `TestALeaveThatSucceedsReportsItsLastCommitThoughItsResultIsLate` fails without this.
