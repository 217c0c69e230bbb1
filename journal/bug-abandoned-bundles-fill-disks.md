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
