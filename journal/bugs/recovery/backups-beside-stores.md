# Voters' backups beside stores that went on

## How it showed

Every voter started on a marked backup, and the stores kept their folders. The recovery never ended, though the stores had every bundle.

## The cause

The stores had filed those bundles in chapters that the voters no longer knew. A voter could name them only by reference, which found only loose bundles.

## The fix

A voter tells its stores the height of its latest checkpoint. A store that lacks a bundle looks in the next three chapters above that height, which it reads through once. In ordinary running there are none. It needs no vote, and both ends must have this release.

## Test

`TestVotersBackupsAreRecoveredFromBesideStoresThatWentOn`.

## Cost

After a restore, a store reads up to three chapters once. That was not measured.

## A second try at breaking it

A fresh reading of how a store finds the bundles that a backup orders again found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.
