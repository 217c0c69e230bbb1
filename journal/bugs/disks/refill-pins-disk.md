# Refilled history pinned the disk

## How it showed

Two disks were replaced in turn under load. Both filled, and appends stopped for good.

## Cause

Old history that is fetched under load shares its segments with new bundles. When it expired its bytes stayed until the new bundles expired too, and those expire only if appends go on.

## Fix

The compaction that frees [abandoned bundles](abandoned-bundles-fill-disks.md) frees these too, since it goes by what the chapters keep and not by why the rest is dead.

## Tests

`TestReplacingDisksInTurnDoesNotStopAppends`.

## Cost

New bundles that arrived during a refill are copied once more. Speed was not measured.

## A second try at breaking it

It covered [compaction](abandoned-bundles-fill-disks.md), and found three faults there. The code of 4f05465 opened a voter's and a store's compacted folders, and read every bundle. The script `going-back` runs that release on folders that this build wrote before the vote.

**Found by** the models that reviewed the third release.
