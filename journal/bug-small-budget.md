# A small budget of signatures all but stopped appends

## How it showed

With `batches_per_second` of 3 or less, one producer's acknowledgements fell up to 50 s behind, with or without stores. The setting need not be tiny: 60 producers on a budget of 100 got no acknowledgement for 40 s. It takes more busy producers than about a quarter of the budget.

## Cause

Producers sent four batches a second whatever pace they were told, so brokers held their relay. A broker that read nothing then counted no busy producer, cut the member's allowance to a quarter, and so held it for longer. That quarter was also too little for a bundle's own signature beside each batch.

## Fix

A producer follows a pace of up to 5 s from its own member's relay. A broker keeps its count while it holds a member, and counts over two paces once they are slow. The allowance covers a bundle for each batch, up to 333 a second, and two producers' first half second before anyone has been counted. It needs no vote.

## Tests

`TestProducersKeepUpOnABudgetOfFewSignaturesEach` and `TestGuestsCountForNoMoreInALongCountThanInAShortOne`.

## Cost

On a budget under 1,333, producers are paced to as little as five eighths of it, which leaves room for their bundles. Where over 700 producers of one relay start at once, they may be spaced by up to 1.4 s at first, not 250 ms. Speed was not measured.

## What did not work, and what is left

Keeping the count alone helped 25 producers on a budget of 100, but not 60. On paper, a plain longer count would have let hostile guests slow their host to 5 s, so guests count only for the usual 250 ms. Guests and producers of earlier releases still send four batches a second, and nobody is slowed past 5 s.

The first form of the fix paced producers to the whole budget, and so let one member have twice a small budget checked. The simulator's bound is one and a quarter, and 12 of 54 seeds with a flood of stray or withheld bundles broke it. `TestAFloodGetsNoMoreOfASmallBudgetThanOfALargeOne` plays three such seeds. Going back to that bound has a price: when 150 producers started at once on a budget of 300, the longest wait rose from 2.7 s to 21 s.

A larger crowd that starts at once is still open, in either form. What it sends before it has been counted puts its member into a debt that the allowance is slow to pay. With 90 producers on a budget of 100, an event waited 19 s under the first form and 22 s under this one, and with 140 nearly the whole run of 30 s. `TestACrowdThatStartsAtOnceKeepsUpOnASmallBudget` is marked. Slower paces that left more room to pay did not cure it.

**Found by** the models that reviewed the third release.
