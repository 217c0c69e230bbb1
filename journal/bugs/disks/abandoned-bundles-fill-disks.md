# Abandoned bundles filled every disk

## How it showed

One hostile relay sent bundles that could never be ordered, and closed their stream. Disks of eight times `retention_bytes` filled, and appends stayed stopped after the relay had gone.

## Cause

A segment stays for as long as any bundle in it is kept. Retention counts only ordered bundles, so one small honest event held a segment of dead bytes for a week. The allowance for abandoned bytes also counted an empty bundle as 112 bytes, though it takes a page.

## Fix

Each folder keeps a census of how much of each segment the chapters keep, taken from their places files (`datadir/compact.go`). Once dead bytes pass an eighth of the live ones, or 4 MiB if that is more, the kept bundles of the emptiest segment are copied to the end of the log, the places are written again, and the segment is released. The oldest segment is left to retention. Abandoned bundles are charged whole pages. None of this needs a vote.

## Tests

`TestOneRelayThatAbandonsItsBundlesCannotStopAppends`, and `TestPowerLossAtAnyOperationOfCompactionLosesNoHistory` for a voter's folder and a store's.

## Cost

No format changes. After each start, a folder reads every places file once, 16 at each tending, and a voter reads those chapters' tables too. Compaction waits for that. It copies at most 8 MiB at each tending, and about eight bytes at worst for each that it frees. Speed was not measured.

## What did not work, and what is left

A lower allowance alone cannot do it, since any rate fills a disk within the retention age.

## A second try at breaking it

The first test of power loss never wrote new bundles, so a segment that had been released too soon still had its bytes. `TestNoFaultBesideCompactionAndNewBundlesLosesHistory` uses the segments again, and cuts the power or fails a sync at every operation. That held. Three other cases did not, and each test failed before its fix. None needs a vote or changes a format.

| What happened | Fix | Test |
|---|---|---|
| The sync of the folder failed for want of space, after the new places had got their name. The census still went by the old ones, so the copies' segment was released, and a restart found places that led nowhere | The chapter holds both segments until a write of its places succeeds | `TestCompactionKeepsBothCopiesWhileItsPlacesAreInDoubt` |
| Bundles were filed after the last manifest, and copied with no new places written. A restart took the copies for those loose bundles, and released the segment that the places named | A restart keeps the segments of the manifest's loose bundles before it scans | `TestARestartKeepsTheSegmentsOfBundlesThatWereFiledSinceItsManifest` |
| A read that compaction overtook gave nothing, or another bundle's bytes. Its caller's check of the hash then took sound events for damaged | A read counts only if its segment is still in use afterwards, and else follows the bundle | `TestAReadThatCompactionOvertakesFindsItsBytes` |

## A third try

It found no loss. `TestNoMixOfFilingCompactionAndRestartsLosesHistory` mixes filing, compaction, want of space for a name or its sync, kills and power losses at random in a store's folder. It is a broad test and not a sharp one: its 12 seeds still pass with the first fix above taken out. `TestCompactionLosesNothingOfAFilingThatIsInDoubt` has a first filing fail as compaction's did.

## A damaged chapter ended the doubt

In a voter's own folder, compaction cannot size the bundles of a damaged chapter, and counted that chapter again from its old places. If new places were in doubt, the copies' segment was then released, and after a restart the broker lacked those events. Such a chapter now keeps every segment that it holds, and the one in hand counts as full until the chapter's places are next written. `TestCompactionKeepsBothCopiesWhenTheChapterIsThenFoundDamaged` failed before that.

**Found by** the models that reviewed the third release. The last case was first read by a model that tried to break the fix.
