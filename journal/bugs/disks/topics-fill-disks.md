# Many topics filled disks that were sized by the manual

**How it showed.** Under the fourth rules, 128 topics shared 256 MiB on disks of 720 MiB, and each was given a file of 8 MB in turn. Near the 70th file every disk was full, and appends stopped for all topics.

**Cause.** [No topic is cut below its size](cut-below-size.md), and history went only in whole steps between checkpoints. A step is at least a block, so each topic kept its size and up to a whole block more.

**Fix.** A topic's floor can lie between any two events.

- Execution makes a mark inside a step whenever a topic has taken a sixteenth of an equal share, and at least 16 KiB. Such marks join the topic's others at the checkpoint, and reach their age with it. `Floors` lists the floors that lie at one, with the lanes' starts.
- A broker cuts the front off the extract of that step, and again as the floor moves on. A chapter is copied out early if such a floor leaves over an eighth of `retention_bytes` expired in it. The step's group records stay until all of it goes.
- The seal still proves a cut extract, since its hashes are running ones. A peer's copy may start no later than the agreed starts. Each cut has a file name of its own, so that neither a read nor a crash mixes two.
- A low disk now compacts its segments even if they waste under 4 MiB. Without that, a vote for a smaller size no longer freed the 12 MiB disks of `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem`.

**Tests.** `TestTopicsThatAreLoadedInTurnFillNoDiskAndKeepTheirShares` runs a cluster and then replaces every disk. `TestTopicsThatEachGetOneLargeBatchKeepOnlyTheirShares` and `TestTopicsThatEachOnceHadAllTheRoomKeepOnlyTheirShares` cover execution. `TestPowerLossAtAnyOperationLeavesOneCutExtractWithAllThatIsKept` and `TestAPeersExtractMayLackOnlyWhatIsBelowTheFloor` cover the folder. On real processes, all 160 files of the first case go in.

**Cost.** Execution makes one more pass over events. A topic's oldest extract is written again each time its floor moves inside it, which matters only for a topic whose steps are large beside its size. Speed was not measured.

**A limit.** An event goes only as a whole, so each topic keeps up to one event more than its size. No design avoids that while every topic keeps its size. Topics whose events are large beside their shares can so pass the quarter, by under 1 MiB each, which is the bound that `TestATopicKeepsAtMostOneEventBeyondItsSize` tests. Take 32 topics that have one event of 1 MB each and share 16 MiB. A topic that drops its event is below its share, and if none does they keep 32 MB, so no build can pass it. [Sizing](../../../docs/sizing.md#disk) counts it. A topic also has only 48 marks, so one whose share has shrunk a great deal can keep up to about a twelfth of what it had when it last got events.

A second tester found that the manual's sum left out lanes, which checkpoints list. With 64,000 lanes and 16 MiB of retention, disks of that size filled. The sum now has 600 bytes for each lane, which covers the files that it measured. The run was not repeated with that size.

**Found by** a tester, a model that did not write the code, on real processes.
