# A burst of spoilt envelopes stopped a worker for good

## How it showed

Opening one batch took longer than a lease, so every call was thrown away before its handler ran, and was then tried again.

## Cause

A call was judged by the lease that held when it was made, though that had been renewed since.

## Fix

A call asks for the present lease. Opening also stops once the lane is lost.

## Tests

`TestACallSeesTheLeasesThatCameAfterItBegan` runs in simulated time. `TestABurstOfSpoiltEventsDoesNotStopAWorkerForGood` runs the first case on a real processor, and is left out under `-short`.

## Cost

None. It needs no vote.

## A second try at breaking it

It read the fix afresh, checked that the test is as strict as when it failed, and found nothing.

**Found by** the models that reviewed the third release.
