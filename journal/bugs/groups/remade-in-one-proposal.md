# Deleting and making a group in one proposal kept its offsets

## How it showed

The proposal was applied as an update of the old group, so nothing was handled again.

## The cause

A proposal is the configuration that it leads to, and in that the group had never gone.

## The fix

`Propose` refuses the pair, and says to create the group once the deletion is applied.

## The tests

`TestAGroupThatOneProposalDeletesAndCreatesIsANewGroup`.

## The cost

It takes two votes, as it always did when it worked.

## A second try at breaking it

It read what an earlier build can propose. Brokers refuse a change of a group's topic or start, so there only a pair that keeps both is still taken for an update. It ran no new case.

**Found by** the models that reviewed the third release.
