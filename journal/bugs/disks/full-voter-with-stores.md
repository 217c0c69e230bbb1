# A full voter with stores stopped executing

## How it showed

One voter's own disk filled while the others went on. It stopped executing, still said `voting`, and did not recover when retention was cut.

## Cause

A full broker leaves out chapters whose bundles it did not store, but a voter with stores wrote every one. Those used up its reserve, and then no checkpoint could be written, so nothing could be freed.

## Fix

Stores take no bundles while their voter's disk is low. The intake now tells the folder the last block of which they synced a bundle, and a voter with no room beyond its reserve leaves out the chapters after that.

## Tests

`TestAFullVoterWithStoresGoesOnAndGetsItsRoomBack`.

## Cost

Such a voter has gaps until it has room again, as one without stores does. No format changes.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

**Found by** the models that reviewed the third release.
