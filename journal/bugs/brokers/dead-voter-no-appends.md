# A member whose voter was dead could not append

## How it showed

Where every member had stores and none ran a standalone relay, the producers of a member whose voter was dead were never acknowledged.

## Cause

The relay inside a voter with stores refused other members' producers, to keep its link for votes.

## Fix

It takes them, with only the least window for each member. Producers choose it after every other relay that has not failed them. The simulator no longer adds a standalone relay to every seed that has stores and a faulty member.

## Tests

`TestAMembersProducersAppendWhileItsVoterIsDown`, `TestProducersOutliveTheirOwnVoterWhenAllMembersHaveStores` and `TestTheRelayInsideAVoterWithStoresGivesGuestsTheLeastWindow`.

## Cost

Each other member can have such a voter relay about 2.5 MB a second, which it sends to every member. Both the producer and the voter need this release. Speed was not measured.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

**Found by** the models that reviewed the third release.
