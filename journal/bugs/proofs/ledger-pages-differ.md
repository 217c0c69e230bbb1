# Honest brokers ended a page of the ledger at different places

## How it showed

With one broker of four down, some searches failed with "too few brokers gave the same answer" while chapters were being let go.

## The cause

A page ends after 32 reads, and a broker that has let a chapter go needs fewer. The client took each broker's answer once, so it never learnt that they agreed a moment later.

## The fix

The client keeps each broker's latest answer, and asks again at each retry for as long as answers differ and no f+1 match.

## The tests

`TestALedgerIsAnsweredWhileChaptersGoAndOneBrokerIsDown`.

## The cost

A disputed query is repeated up to twice a second until its deadline. It works with brokers of any build.

## What else was weighed

Pages could end at fixed heights. I rejected that on paper: a quiet group's ledger would take a query for every few thousand blocks, and older brokers would still differ.

## A second try at breaking it

It read the change, in which each broker still counts once however often it is asked, and found nothing. It ran no new case.

**Found by** the models that reviewed the third release.
