# Failing terms kept a restarted broker from voting

## How it showed

In simulator seed 2920, one broker of seven was dead and one was hostile. A third restarted with an intact log, and had not voted a minute later. No block was decided in that time.

## The cause

A restarted broker trusts its log after three timeouts with no decision. The liar said that it voted, so the others blamed leader after leader, and each failed term doubled the timeout. The wait thus grew as fast as time passed, until the timeout reached its cap of a minute.

## The fix

The wait is three measured timeouts, without the patience that failed terms earn. It needs no vote.

## Tests

`TestFailingTermsDoNotKeepARestartedBrokerFromVoting`. Before the fix, 17 of its 20 cases had no acknowledgement in 30 s. With it, the slowest took under 6 s. Seed 2920 passed too. A first version of the test had no latency on the restarted broker's links, and passed without the fix.

## Cost

Beside leaders that really are slow, a restarted broker may trust its log sooner than it would have had its rejoin ordered. That matters only for an old disk that nothing has marked.

**Found by** the simulator, run by a model.
