# Honest workers skipped private payments that others could open

## How it showed

After a lifted ban, a new reading key, or being added as a reader, a member's worker rejected and committed events that another member of the group could open.

## Cause

One error stood both for "no reader can open this" and for "this client cannot".

## Fix

The second case also matches `ErrForOthers`. A worker handles the events before such a one and then waits, and the rules for late lanes move the lane to another member. Streams wait too, and so do `Hold` and the gateway. A held lane cannot be committed past an event that it has not opened, unless its caller [rejects it by name](peek-passes-event-for-others.md), and the ledger then lists the event. `Read` passes nothing for good, so it still gives a record with the error.

## Tests

`TestNobodyIsHostileAndNoPrivatePaymentIsSkipped`, `former-key-worker.txtar`, `TestALaneGoesToWhicheverMemberCanOpenItsNextEvent`, `TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan` and the gateway's `TestAConsumerIsNotLedPastAnEventThatOthersCanOpen`.

## Cost

Such a lane waits for at least the group's `stall_age`, and the member that waited can be held back as for any late lane. If no member has the key, the lane waits until admins act. A Kafka consumer outside any group waits too, until it seeks. The fix needs no vote, but until the vote for the fourth rules a hostile writer can cause the wait on purpose, by [naming former readers](older-version-of-readers.md).

## Other ways, and what remains

The gateway falls back on a plain reader when a held lane gives an error. So it would not have been enough for held lanes to wait, and all streams do.

## A second try at breaking it

It read the paths of workers, holders and streams for a way to commit past an unopened event, and for a way in which a writer could make an open topic's lane wait. It found none: a version under which a topic is open has no keys, so an event that names it opens for nobody.

**Found by** the models that reviewed the third release.
