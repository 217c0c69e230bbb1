# Unreadable events were committed with no rejection

## How it showed

Of 20 unreadable events, the last four had a commit and no rejection, in the ledger and in proofs. Holders, and so Kafka consumers, listed none.

## Cause

Past 16 uncommitted rejections, a batch's unreadable events shared one entry that named only the first. A held lane did not look at its records' errors.

## Fix

Under the fourth rules a rejection has a bitmap of up to 2,048 later offsets, and is kept as one record. A range would not do, since a writer can alternate sound and spoilt events. `Rejected` yields each event, and a proof checks the event's own bit. Under earlier rules each event has its own entry, and a worker with over 256 waiting commits again at once. A held lane opens every event that it commits, and lists the unreadable ones.

## Tests

`TestEveryEventThatAWorkerCouldNotOpenIsProvedRejected`, `TestAnEventBetweenTwoThatShareARejectionIsNotRejected`, `TestCommitsThatOverlapListEachEventOfASharedRejectionOnce` and `TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan`. `TestAFloodOfUnreadableEventsIsCommittedWithFewRejections` used to require the folding. It now requires every event to be listed, and holds the brokers' records to its old limit.

## Cost

Requests and records gain a field. Before the vote, a flood is committed at 256 events for each trip to the cluster, and adds a record for each. Speed was not measured.

## A second try at breaking it

It read how bitmaps are checked, cut at an earlier commit and proved, and found [one fault under the first rules](stripped-rejection.md#a-second-try-at-breaking-it).

**Found by** the models that reviewed the third release.
