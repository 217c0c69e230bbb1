# An open proposal brought back a revoked reader's key

**How it showed.** A member proposed a reading key, and revoked a reader while that waited for approvals. The command succeeded, and the vote then put in force the key that the reader had. The fifth release does the same.

**Cause.** A vote for a reading key ends what its member has published, and a publication voids no proposal.

**Fix.** `cert revoke` still revokes and replaces the keys. It then exits with 1 and names the proposal, if one has another reading key than the member's newest. An approver refuses that proposal too.

**Not chosen.** If the publication voided that proposal, a hostile member could void the vote that replaces its keys.

**Test.** The script `revoked-beside-vote`.

**Cost.** A hostile member can keep such a proposal open, and so have the command exit with 1 though its work is done.

**Found by** an independent tester of the fixes to keys (a model), on real processes.
