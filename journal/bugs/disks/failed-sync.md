# A failed sync did not fail all that it might cover

## How it showed

Found by reading, and then reproduced. A sync that failed for want of space was taken for a refused write, so the store went on. And one `Append` could succeed between another's failed sync and that call's return.

## Cause

A failed sync may drop the pages of any write to the file, and the system may report that only once. The log noted the failure late, and not at all for ENOSPC.

## Fix

The bundle log's syncs take turns, and each notes its failure before the next begins. Any failure of a sync fails every unfinished and later append, so the process stops. The vote log already did so.

## Tests

`TestASyncThatFailsForWantOfSpaceFailsEveryLaterAppend` and `TestNoAppendSucceedsBesideAnotherCallsFailedSync`.

## Cost

A sync of new bundles can wait for one of a refill or a compaction. On a file system that finds out only at a sync that it is full, a broker or store now stops there. Speed was not measured.

## A second try at breaking it

A failed sync at every operation of compaction lost nothing. A sync of the folder that failed for want of space did lose a broker's copy, which is fixed with [compaction](abandoned-bundles-fill-disks.md).

**Found by** the models that reviewed the third release.
