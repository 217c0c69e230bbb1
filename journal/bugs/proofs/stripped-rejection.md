# Anyone could cut the rejection out of a proof

## How it showed

With the page of rejections and the worker's request both taken out, a rejected payment verified as committed.

## Cause

The verifier looked for a missing rejection only in the worker's request, and the request was optional, since it cannot be checked once its CA is replaced.

## Fix

Each commit needs its request, or the brokers' signed answer to exactly the question for that event's rejections in that block. `Prove` always adds that page, even when it is empty. The audit no longer lets an altered proof lose the rejection of a commit that it still shows.

## Tests

`TestAProofCannotShowACommitWithoutItsRejection`, `TestAProofOfARejectedEventCannotBeCutDownToAPlainCommit` and `TestOnlyTheWholeListOfRejectionsStandsInForARequest`.

## Cost

A proof grows by one attested page for each commit. An older proof that has a commit with neither the request nor that page no longer verifies. It needs no vote. A commit can still be left out whole, with its rejection.

## A second try at breaking it

It found the opposite fault. The first rules execute a request whose rejection has the later bitmap, and ignore the bitmap. The verifier read it, so a hostile worker could make honest proofs of its commit fail. The brokers' whole list of rejections now decides, and the request is the test only where that list is missing. `TestAWorkerCannotSpoilTheProofOfItsCommitWithBitsThatTheRulesIgnore` shows it. This needs no vote and changes no format.

## A commit that is left out whole

This is part of row S2 of the list of known faults. What remains says only what a true proof from before the commit says, and its holder could have made that one. No verifier can refuse the one and accept the other, so `verify` says that the proof shows no commit, and never that there is none.

**Found by** the models that reviewed the third release.
