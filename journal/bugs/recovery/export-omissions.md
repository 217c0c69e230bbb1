# The export left out events in silence

## How it showed

With the vote logs gone from every folder, `recover export` printed the events up to the last checkpoint and said nothing of the rest. And a voter's emptied folder, given beside its stores' folders, made the export lose the events in those.

## The cause

A view of a vote log dropped the finding that records were lost. Stores were attached only to their own voter's folder when that was given, though it had no index.

## The fix

Every broker's folder may read from every store's. The export reports a doubt, and so exits with 1, if no vote log is whole, or if a member without a whole one holds events that no proved block orders.

## Tests

`TestAnExportSaysThatAVoteLogHasLostItsEnd` and `TestAnExportLosesNothingByBeingGivenOneMoreFolder`.

## Cost

Bundles that were never ordered can raise that doubt too, since nothing tells them from acknowledged ones. Speed was not measured.

**Found by** the models that reviewed the third release.
