# Healthy kafka-go consumers passed lanes round for minutes

An independent tester (a model) found it.

**How it showed.** Four consumers of two members had 128 lanes, some of them quiet. From 30 s to 130 s after the last join, 40 to 194 lanes moved, and events waited for up to 29 s.

**The cause.** kafka-go stops all its lanes at a rebalance, and joins again only when every fetch is answered. The gateway held a quiet lane's fetch for its whole 9 s, so the other lanes stalled and moved, and their new owner had to rebalance in turn.

**The fix.** Once a consumer has been told to change its lanes, no fetch of them is held for over half a second, and those that have waited longer are answered at once. The rule for a fetch at a gap is now the same rule. In the same trial no lane moved, and no event waited a second.

**Test.** `TestAConsumerThatMustJoinAgainIsKeptWaitingByNoFetch` failed before.

**Cost.** During a rebalance, `fetch.min.bytes` is waited for only that long.
