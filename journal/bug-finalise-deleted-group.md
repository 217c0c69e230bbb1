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

## What is still open

A group's id is still missed if the group is deleted before any worker of this build has seen it, or if it is made just as a worker starts and is deleted before the next round of finalising. Its committed payments then stay staged, and while no group has the name, `finalise` reports no error.

`TestAPaymentIsFinalisedThoughItsGroupWasDeletedBeforeItsIDWasKept` is marked as a known bug, and shows both cases. For the first, it stages without keeping the id, as an earlier release did. For the second, it holds back the worker's queries. Both pass if the id is kept before the deletion. No fix has been tried.

**Found by** a model that tried to break an earlier fix.
