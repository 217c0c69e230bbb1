# A liar set how long restarted brokers waited to vote

## How it showed

In simulator seed 585, two of four brokers restarted beside a liar, and the cluster stood still for over a minute.

## The cause

A restarted broker trusts its log after three timeouts without a decision. [Timeouts ranked only the brokers that vote](quick-non-voters.md), so with two not voting the liar's claimed delay counted, and made each 30 s.

## The fix

That wait ranks every peer again, as it did before, and so now do all timeouts. It needs no vote, and its cost was not measured.

## Test

`TestALiarCannotSetHowLongRestartedBrokersWaitToVote`.

**Found by** the simulator, run by a model.
