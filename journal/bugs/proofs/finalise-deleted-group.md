# The settlement example stranded a deleted group's payments

## How it showed

A payment was staged and committed, and its group was deleted before the bank had finalised. It stayed staged for ever. If the group was made again further on, so did the next payment of its lane. If it was made again to repeat the lane, the first commit was dropped unapplied.

## The cause

`finalise` read only the present group's ledger, and gave up on a lane whose first staged offset was not in it. A commit also dropped every staged copy of its offsets, whichever group that was staged for.

## The fix

The example keeps its group's id in a new table, `ledgers`, before it starts to work. It resolves deleted groups' commits first, by those ids, and then forgets them. A commit drops only copies of its own epoch or earlier, since epochs rise from one group to the next. A lane whose first offset has no commit is still reported, but its later ones are resolved.

## The tests

`TestACommittedPaymentIsFinalisedThoughItsGroupWasDeleted`.

## The cost

A worker adds the table to an existing database, which takes the right to create one. A deleted group's ledger is read once from its start, or at each round while no group has the name. Speed was not measured.

## A second try

On a database of an earlier release, the first form of this fix waited for the table for ever, and logged nothing unless payments were staged. A worker now adds the table, and logs whatever keeps it from starting. `TestWorkersGoOnWithADatabaseOfAnEarlierRelease` shows that.

## Groups that no worker had seen

A group's id was still missed if the group was deleted before any worker of this build had seen it, or if it was made just as a worker started and was deleted before the next round of finalising. Its committed payments stayed staged, with no error.

The cause was that an id could be learnt only while its group lived. The cluster's history of changes has them all, so `Client.DeletedGroups` now lists them. Whenever payments are staged and the present group's id is not in `ledgers`, the example adds every id above the highest that it has. A ledger that retention has taken is reported, and no longer keeps later ones waiting. The example's workers now insist on the topic `payments`, since only that topic's groups are looked up.

`TestAPaymentIsFinalisedThoughItsGroupWasDeletedBeforeItsIDWasKept` shows both cases, and `TestPaymentsOfSeveralGroupsThatCameAndWentUnseenAreFinalised` shows that the ledgers go in order.

The cost is one more query of the database in each round, and a read of the history of changes when the group changes while payments are staged. A bank that upgrades with payments staged reads the ledgers of all earlier groups once, and reports those that are gone once.

The first rules kept no history, and began each group's epochs at 1, so nothing can tell what a group that was deleted under them had committed. While no group has the name, `finalise` reports that.

## After a recovery

A tester, a model that did not write the code, then stranded 10 of 180 payments on real processes. An id is a height, and a recovery uses heights again, so a group that was given up could have a higher id than all later ones, and keep them out of `ledgers`. Now only an id that the cluster's history has counts as the highest. `TestPaymentsOfGroupsWithLowerIDsThanAGivenUpOneAreFinalised` shows that. It costs nothing more.

**Found by** a model that tried to break an earlier fix.
