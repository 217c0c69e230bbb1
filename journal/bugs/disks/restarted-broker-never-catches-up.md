# A restarted broker never caught up, and gaps never filled

## How it showed

A broker whose link had a third to spare was stopped for 15 s, and never caught up. In another case, gaps never filled because the member's roomiest store was cut off from other members.

## Cause

The refill and up to 128 pulls at once filled the link, so pulls timed out and were asked again, and the broker jumped to a checkpoint and made a new gap. Refills went only to stores with at least half the room of the roomiest.

## Fix

Each step of a refill waits, for up to 5 s, while new blocks are queueing for bundles that keep coming. Fewer pulls go at once while even the quickest peer is slow, so a slow liar cannot shrink their number. A store that got nothing from a member is passed over for that member for a minute, and the others are tried whatever their room.

## Tests

`TestARestartedBrokerCatchesUpOnALinkThatHasAThirdToSpare` and `TestHistoryIsRefilledBesideAStoreThatCannotReachOtherMembers`.

## Cost

History is refilled more slowly on a link that new blocks fill. Speed was not measured.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

**Found by** the models that reviewed the third release.
