# A worker that lacked the rules kept its lanes

**How it showed.** A worker that was left running through the vote for newer rules could commit nothing, but kept its session and went on calling its handler. One of the second release passed encrypted events to its handler as payments.

**Cause.** Producers and readers watched for `ErrOutdated`, and the worker's `Holder` did not. Brokers did not know which rules a consumer had.

**Fix.** A `Holder` stops with `ErrOutdated`, which covers `Run`, `Hold` and the gateway. A consumer's hello also names its newest rules, and a feed refuses one that lacks those in force, before it sends any event under them. Both released builds name none, and are told apart as below. The refusal is not a denial, because a worker of the third release answers a denial by joining again. Both stop on it with `upgrade tallylog`, and the group then moves their lanes. An old worker that holds no lane stops when it is granted one.

**Tests.** `TestAWorkerThatLacksTheRulesInForceStops`, `TestARunningWorkerThatLacksTheRulesStopsAtTheUpgrade`, and the script `previous-worker-left-running`, which passed with each released build.

**Cost.** The hello and the feed's status have one more field each.

## A worker of the second release under the third rules

A second try at breaking the fix found such a worker still served, since both released builds send the same hello. Their handshakes differ, though: only the third release offers signs of life. A feed now takes a consumer that names no rules and offers no signs to have at most the second. This needs no vote.

`TestAWorkerOfAnOlderReleaseIsServedOnlyUnderRulesThatItHas` checks each pair of release and rules. I also left real workers of 9d8c7ae and 4f05465 running through the vote for the third rules, and then started this build's brokers. The first stopped with `upgrade tallylog`, and the second went on.

A third try, by reading, looked for a client that this could stop wrongly, and found none. The third release offers signs on every connection that it dials, whatever its dialer. The offer is inside TLS, so no proxy can strip it, and this build names its rules in every hello.

**Found by** the models that reviewed the third release.
