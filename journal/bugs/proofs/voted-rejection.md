# The true proof of an event that a vote rejected did not verify

**How it showed.** `verify` said that a worker's request was of no record, if any worker of the group had committed in the vote's block.

**Cause.** A vote's commit names no request, and a search for an empty id matches every request of the block.

**Fix.** `Prove` looks for no request behind a vote. `Verify` passes over such requests in a proof that has a vote's commit, so that files which were already made hold too.

**Tests.** `TestAVoteThatFollowsACommitInItsBlockHasItsOwnEpochAndCanBeProved` fails without the fix, and the tester's case passes.

**Cost.** None, and it needs no vote.

**Found by** an independent tester of groups (a model), on real processes.
