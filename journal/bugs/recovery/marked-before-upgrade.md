# Under the second rules, an event that was marked as encrypted stopped its lane

## How it showed

A read of an ordinary topic never got past one event whose key began with the mark.

## Cause

The client asked who read the topic under the event's version. The second rules refuse that question, and the client asked again for ever.

## Fix

A client that knows only earlier rules first describes the cluster. If those are still in force, nothing can have been encrypted, so the event is unreadable.

## Tests

`TestAnEventMarkedAsEncryptedHoldsUpNoLaneUnderEarlierRules`.

## Cost

Under those rules, each event that names a version still to come costs a description and half a second of its lane's time. It needs no vote.

## A second try at breaking it

It read the fix afresh, checked that the test is as strict as when it failed, and found nothing.

**Found by** the models that reviewed the third release.
