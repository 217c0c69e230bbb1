# Handlers that had kept up fell behind once their calls were sized

**How it showed.** A handler of 0.3 s and 2 ms an event, at 380 events/s, was 14 s late after 75 s and falling further behind. One that waited 2.6 s for one of four connections got calls of one or two events, and delays of 25 to 32 s. With the sixth release they had 2.6 s and 5.7 s.

**Cause.** Events could add only 0.6 s to a call, since a stalled lane's owner had 1 s. And a call that was not full could take the limit down to one, if its time was put down to its events.

**Fix.** Under the eighth rules a call may take 2.3 s. Under any rules, a call that is not full leaves room for twice the largest recent one. See [the decision](../../decisions/notice.md).

**Tests.** `TestAHandlerThatCouldKeepUpDoes` and `TestOrdinaryHandlersKeepUpAndNoCallIsCutOff`.

**Cost.** In a backlog, commits come up to 2.3 s apart. Until the vote, the first handler still falls behind.

**Found by** a tester, a model that did not write the code.
