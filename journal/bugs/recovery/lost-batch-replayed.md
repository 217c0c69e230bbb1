# A lost batch was appended after its payment had been sent again

## How it showed

A recovery gave up a payment and the closing of its producer. The bank sent the payment again. A relay then put the old signed batch in a bundle, and the payment was stored twice.

## The cause

The session was open again, at the lost batch's sequence number, and nobody held it.

## The fix

Under version 4 of the rules, a recovery suspends every open session, whose new batches are then skipped. Only a renewal that says how many batches were acknowledged lifts that. No request of the lost history [can be ordered again](given-up-approvals-replayed.md), so it comes from a producer that is still running. Repeats are answered as before.

## Test

`TestAClosedProducersLostBatchCannotBeAppendedAfterARecovery`.

## Cost

It needs the vote. After a recovery a producer waits for one read and one renewal, and may try other relays meanwhile. That was not measured.

## A second try at breaking it

A fresh reading of suspension, with sessions that were opened or closed in the lost blocks and with a second recovery found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.
