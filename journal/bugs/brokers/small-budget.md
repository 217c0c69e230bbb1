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

The first form of the fix paced producers to the whole budget, and so let one member have twice a small budget checked. The simulator's bound is one and a quarter, and 12 of 54 seeds with a flood of stray or withheld bundles broke it. `TestAFloodGetsNoMoreOfASmallBudgetThanOfALargeOne` plays three such floods. Going back to that bound has a price: when 150 producers started at once on a budget of 300, the longest wait rose from 2.7 s to 21 s.

## A crowd that starts at once

What a crowd sent before it had been counted put its member into a debt that the allowance was slow to pay. With 90 producers on a budget of 100, an event waited 22 s. Slower paces that left more room to pay did not cure it.

The cause was that a relay spaced newcomers by 350 µs each, whatever the budget. It now spaces them by at least what the budget allows. `TestACrowdThatStartsAtOnceKeepsUpOnASmallBudget` failed before that. In the same test, no event waited 5 s with 140 producers on a budget of 100, 150 on 300, or 30 on 20. Budgets of about 2,900 or more are not affected. On a smaller one, a producer's second batch may wait for as long as all that are connected would take.

**Found by** the models that reviewed the third release.
