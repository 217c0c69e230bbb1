# Descriptions outran execution

**How it showed.** Two members filled a group with 8,000 idle workers and described it in every block, or asked for padded proofs of changes. Blocks took longer to execute than to decide, and appends slowed without bound.

**Causes.** A description weighed by its group's lanes, but listed every worker. The proofs of all changes came in one result. And agreement never waited for execution.

**Fix.** Under the fourth rules, a description has the lanes' owners and 24 KiB of other workers, and the rest come in pages that `DescribeGroup` fetches. A request for all proofs is refused once they pass 128 KiB, since brokers give them one at a time. Under any rules, a follower whose blocks wait over 100 ms to be executed leaves a quarter of the excess between its votes, up to 250 ms. It reports that with its sync time, so that no leader is blamed.

**Tests.** `TestTwoMembersDescriptionsOfAGroupThatTheyCrowdFitBetweenBlocks`, `TestPaddedApprovalsCannotMakeEveryBlockSlowToExecute`, `TestADescriptionListsEachWorkerOfACrowdedGroupOnce` and `TestDearRequestsDoNotOutrunExecution`. The last timed the real processor, and passed with pages alone. It now charges each block 40 ms, and without the brake an append then took 4.3 s.

**Cost.** A crowded group takes several requests to describe, and its later pages are of later blocks. Speed was not measured.

**Limits.** The brake bounds the wait and charges nobody. A description that follows a release still plans the group anew: a block with eight of those took 6.6 ms. Blocks that each take over 250 ms would still outrun execution.

**An attempt that failed.** The backlog was first the wait of the last block to be executed. The loop takes blocks in batches, after each of which that read nil, so the brake never acted. It is now the age of the oldest block that waits.
