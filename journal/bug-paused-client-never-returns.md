# A paused client never had another request executed

**How it showed.** A client that was paused for 10 s with a request out failed every later request. A woken worker never joined again, or held lanes and never committed. No liar was needed.

**Cause.** A client dates its requests by the clocks in brokers' replies. Replies that waited through the pause made it take old clocks for the present, so its next requests had expired on arrival. A broker repeated its clock only for a request that it was already waiting on, and it forgot an expired one within a second.

**Fix.** A broker answers every expired request with its clock. This is outside execution, and helps clients of earlier releases too.

**Tests.** `TestAClientThatWasPausedWithARequestOutCanStillMakeRequests` and `TestABusyWorkerThatWasPausedJoinsAgain`.

**Cost.** There is one small reply for each expired request, which is charged to its member. A request that was signed between waking and that reply still runs into its deadline, with an unknown outcome. Speed was not measured.

Some simulator seeds end with such a pause, and the planted bug `expired-request-gets-no-clock` takes the fix out.

A second, independent reading of the fix and its tests found no fault.

**Found by** the models that reviewed the third release.
