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

A proof grows by one attested page for each commit. An older proof that has a commit with neither the request nor that page no longer verifies. It needs no vote.

## A second try at breaking it

It found the opposite fault. The first rules execute a request whose rejection has the later bitmap, and ignore the bitmap. The verifier read it, so a hostile worker could make honest proofs of its commit fail. The brokers' whole list of rejections now decides, and the request is the test only where that list is missing. `TestAWorkerCannotSpoilTheProofOfItsCommitWithBitsThatTheRulesIgnore` shows it. This needs no vote and changes no format.

## A commit that is left out whole

Brokers signed each page alone, so whoever held a proof could cut out a commit with its rejection.

From version 6 of the rules, `Prove` asks for the event once more at the end, with a hash of all its records in the query. Brokers' signatures cover the query, so a cut file fails. `TestAProofCannotShowACommitWithoutItsRejection` shows it. It costs a second read of the event. A proof from an archive has no such hash, since no broker takes part in making it. **That is open,** and `TestNoCommitCanBeCutOutOfAProofFromAnArchive` is marked. A hash that the prover adds could be made again by whoever cuts the file. Heads would have to attest every group's committed offsets, which was not built.

## Why no fix can exist for the rest

A reader can still make a new proof that has no commit. Let it prove the event just after the append, when there is none, and keep the file. That proof is true, and `verify` must accept it for good, offline. The file and the cluster file are the same whether or not a commit follows, so the verdict is too. To refuse proofs with no commit would leave an event that no group has handled unprovable, and there is nothing offline to wait for. So `verify` says that the proof shows no commit, and never that there is none.

An independent reviewer (a model) tried proofs that expire or name their height, which date the answer but cannot show a later commit offline, and found no fix.

**Found by** the models that reviewed the third release.

A commit that is cut from an archive's proof has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
