# A paused client never had another request executed

**How it showed.** A client that was paused for 10 s with a request out failed every later request. A woken worker never joined again, or held lanes and never committed. No liar was needed.

**Cause.** A client dates its requests by the clocks in brokers' replies. Replies that waited through the pause made it take old clocks for the present, so its next requests had expired on arrival. A broker repeated its clock only for a request that it was already waiting on, and it forgot an expired one within a second.

**Fix.** A broker answers every expired request with its clock. This is outside execution, and helps clients of earlier releases too.

**Tests.** `TestAClientThatWasPausedWithARequestOutCanStillMakeRequests` and `TestABusyWorkerThatWasPausedJoinsAgain`.

**Cost.** There is one small reply for each expired request, which is charged to its member. A request that was signed between waking and that reply has an unknown outcome. Speed was not measured.

Some simulator seeds end with such a pause, and the planted bug `expired-request-gets-no-clock` takes the fix out.

A second, independent reading of the fix and its tests found no fault.

## A woken worker joined 10 s late

An independent checker once saw seven lanes move for `balance` around an outage, where it allows no move. Its record shows that no worker lost a lane to the outage. One had been frozen for 13 s, and woke 5 s before the outage began. Its join was still out then, so it was let in only afterwards, and the seven lanes were its share of 60 among eight workers. In another run of that case, such a join was also [executed twice](../groups/join-in-outage.md).

The record does not hold the join itself. But the simulator shows the same delay: the join is dated by the replies that waited through the pause, expires on arrival, and is waited for until its deadline of 10 s. A client now ends such a request at its next resend, a second later, once brokers' clocks show that it had under a second to live when it was signed. The outcome is still unknown, because that is only an estimate. A request that only reads is signed again, and a worker joins again. `TestAWokenWorkerDoesNotWaitOutAJoinThatHasExpired` failed before.

**Found by** the models that reviewed the third release, and the late join by an independent checker, a model that did not write the code, on real processes.
