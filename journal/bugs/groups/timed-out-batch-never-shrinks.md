# A batch that timed out came again at the same size for ever

**How it showed.** Handlers gave each call 1 s. A run of 1,000 events that took 5 ms each had not moved after 62 s, in which 36 calls of 391 to 1,024 events timed out.

**Cause.** Only calls that succeeded were timed, and a call that failed within the notice handed its lane over in good order, to an owner with as large a limit.

**Fix.** A failure halves the lane's limit, and its length bounds later calls. See [the decision](../../decisions/notice.md).

**Tests.** `TestFewCallsOutlastAHandlersOwnDeadline`, `TestBatchesSoonGrowAgainAfterFailuresThatTheirSizeDidNotCause`, and a case of `TestOrdinaryHandlersKeepUpAndNoCallIsCutOff`.

**Cost.** The bound rises by a 64th at each success, so about a tenth of such a handler's time goes on calls that time out. After an outage of its database, a handler needs up to seven calls to get full batches again.

**Found by** a tester, a model that did not write the code.
