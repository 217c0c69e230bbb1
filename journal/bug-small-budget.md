# A small budget of signatures all but stopped appends

## How it showed

With `batches_per_second` of 3 or less, one producer's acknowledgements fell up to 50 s behind, with or without stores. The setting need not be tiny: 60 producers on a budget of 100 got no acknowledgement for 40 s. It takes more busy producers than about a quarter of the budget.

## Cause

Producers sent four batches a second whatever pace they were told, so brokers held their relay. A broker that read nothing then counted no busy producer, cut the member's allowance to a quarter, and so held it for longer. That quarter was also too little for a bundle's own signature beside each batch.

## Fix

A producer follows a pace of up to 5 s from its own member's relay. A broker keeps its count while it holds a member, and counts over two paces once they are slow. The allowance covers a bundle for each batch, up to 333 a second, and the first half second before anyone has been counted. It needs no vote.

## Tests

`TestProducersKeepUpOnABudgetOfFewSignaturesEach` and `TestGuestsCountForNoMoreInALongCountThanInAShortOne`.

## Cost

On a budget under 1,333, a member may have up to twice its share checked, where it was its share and a quarter of the budget. Where over 700 producers of one relay start at once, they may be spaced by up to 1.4 s at first, not 250 ms. Speed was not measured.

## What did not work, and what is left

Keeping the count alone helped 25 producers on a budget of 100, but not 60. On paper, a plain longer count would have let hostile guests slow their host to 5 s, so guests count only for the usual 250 ms. Guests and producers of earlier releases still send four batches a second, and nobody is slowed past 5 s.
