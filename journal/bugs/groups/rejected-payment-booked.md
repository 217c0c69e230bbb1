# The settlement example booked a payment that a vote had rejected

**How it showed.** A worker staged a payment and was killed. The members voted to reject it. When the worker came back, it moved the payment into its books.

**Cause.** The vote's entry in the ledger had the epoch of the lane's last owner, and the recipe applies what was staged in an entry's epoch.

**Fix.** Under the sixth rules the vote takes an epoch of its own, so copies of the released recipe are right as they stand. For entries of the fifth rules, the example applies nothing for a commit with no worker, and the manual says so. Books that already have such a payment must be compared with `group rejected`.

**Tests.** `TestAStagedPaymentThatAVoteRejectedIsDropped` and `TestAVoteThatFollowsACommitInItsBlockHasItsOwnEpochAndCanBeProved` fail without the fixes, and the tester's case passes.

**Cost.** A lane's epoch rises by one more for each such vote.

**Found by** an independent tester of groups (a model), on real processes.
