# Descriptions outran execution

**How it showed.** Two members filled a group with 8,000 idle workers and described it in every block, or asked for padded proofs of changes. Blocks took longer to execute than to decide, and appends slowed without bound.

**Causes.** A description weighed by its group's lanes, but listed every worker. The proofs of all changes came in one result. And agreement never waited for execution.

**Fix.** Under the fourth rules, a description has the lanes' owners and 24 KiB of other workers, and the rest come in pages that `DescribeGroup` fetches. A request for all proofs is refused once they pass 128 KiB, since brokers give them one at a time. Under any rules, a follower whose blocks wait over 100 ms to be executed leaves a quarter of the excess between its votes, up to 250 ms. It reports that with its sync time, so that no leader is blamed.

**Tests.** `TestTwoMembersDescriptionsOfAGroupThatTheyCrowdFitBetweenBlocks`, `TestPaddedApprovalsCannotMakeEveryBlockSlowToExecute`, `TestADescriptionListsEachWorkerOfACrowdedGroupOnce` and `TestDearRequestsDoNotOutrunExecution`. The last timed the real processor, and passed with pages alone. It now charges each block 40 ms, and without the brake an append then took 4.3 s.

**Cost.** A crowded group takes several requests to describe, and its later pages are of later blocks. Speed was not measured.

**Limits.** The brake bounds the wait and charges nobody. A description that follows a release still plans the group anew: a block with eight of those took 6.6 ms. Blocks that each take over 250 ms would still outrun execution.

**An attempt that failed.** The backlog was first the wait of the last block to be executed. The loop takes blocks in batches, after each of which that read nil, so the brake never acted. It is now the age of the oldest block that waits.

## Checkpoints let off the brake

**How it showed.** In a rolling upgrade under an unpaced load on starved processors, five brokers' last executed block was 5 to 13 s old for over 30 s. A simulated cluster with slow execution did the same, and its brake stayed off throughout.

**Cause.** The backlog counted only blocks that the loop had yet to look at. Once three checkpoints are unwritten, blocks wait in a second queue, and a busy loop is slow to hear that a write has ended. Large requests or frequent checkpoints so kept the backlog at nil.

**Fix.** The backlog is the age of the oldest block in either queue, except during a jump or while the disk is full. No vote is needed. More than f brokers whose disks cannot keep up with checkpoints now slow agreement. Speed was not measured.

**Test.** In `TestBlocksThatWaitBehindCheckpointsBrakeAgreementToo` the last executed block was up to 8.4 s old, and is now 1.4 s old at most. `TestTheBrakeHoldsOnceMoreThanFApplyItAndDeposesNobody` shows that a hasty leader and two liars can neither skip the brake nor have a leader blamed for it.

**What the brake cannot bound.** It spaces blocks, and one block orders any number of events. Those are bounded by the window of credit, which is never under 4 MiB. Brokers that take seconds to execute 4 MiB of small events therefore stay seconds behind an unpaced load. The upgrade was not run again, so how much of its lag had each cause is not known.

**Found by** the models that reviewed the third release.

## Blocks that cost more than the brake

A model found this by reading this entry. With blocks of 500 ms, 61 were waiting after 25 s, and an append took over 10.

The brake may now last twice what a block takes, up to 2 s, and is let off by halves above 250 ms. A higher limit for all was not chosen: brokers that replay after a restart have a long backlog of cheap blocks, and would have held up the rest. A running average of the time between blocks failed, since it forgot the cost within each batch. `TestVeryDearBlocksDoNotOutrunExecutionEither` failed before. The cost is that more than f brokers with very slow execution or checkpoints slow agreement further.

**Still open.** The brake charges nobody, so a member that makes blocks dear slows all. `TestTheMemberThatMakesBlocksDearPaysForThem` is marked.

In an attempt, each broker charged a braked block's time to the members with requests in it, and queued no request of a member that owed over a second. With a charge of twice that time, the marked test passed. But a block's time does not say who caused it. With blocks that took 40 ms whatever they held, an honest member lost 158 of 291 requests, where it had lost none. With a charge of sixteen times it lost 274 of 289, and the marked test failed. So it was dropped. Two others were only weighed on paper.

- Each broker could time a member's requests, and leave out those of one in debt. But a leader must order what any follower forwards, or be replaced, and a hostile member has a follower of its own.
- A rule could give each member a rate of weight. But an honest Kafka gateway can fill its member's share of every block, so any rate that binds a hostile member would slow that too.
