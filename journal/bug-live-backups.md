# Backups of running brokers could not be recovered

The two faults below are fixed. [Two narrower cases](#what-is-still-open) are open.

## How it showed

Four members copied their running brokers' folders, as the manual allows, and then lost every disk.

- After an `rsync` of 12 s, each backup had all 28,410 events and no checkpoint. The export gave nothing, and the recovery failed.
- After a `cp -R` of 0.1 s, the newest backup sometimes had blocks whose bundles were in no backup. It handed them to the other brokers, and none could execute them.

## The cause

A copy lists the folder, and reads each file later. It loses files that go meanwhile, and gets a later state of those that are written to. Checkpoints lasted about 3 s under load, and the votes that prove them 2,048 blocks. And a broker showed every block in its log, though no recovery can go back past one that was shown.

## The fix

**Checkpoints outlast a copy, and prove themselves.** Once f+1 brokers have reported a checkpoint in a block, the decisions up to that block are appended to its file. For each power of two, the first such checkpoint stays in each of the last two spans of that many blocks. So a copy that lasts n blocks finds one that was less than 2n old when it began. Earlier releases read the file as before.

**A marked broker shows a block only once it has found its bundles.** At its start it moves the rest of its log to `blocks-aside`. Each decision or lock comes back, as if from a peer, when the member's stores or another member supply the bundles. A marked log may forget anything, so the argument that a recovery is safe does not change. An earlier release sees an older backup.

This avoids the faults of [the attempt to cut logs by a command](bug-lost-bundle.md#an-attempt-that-was-undone). Nothing is removed until the admins have signed for it, and no folder that is not marked is touched. A broker that cannot ask one of its stores says so, and `recover plan` then refuses. A liar can only withhold a bundle that no honest broker supplies, which used to stop the recovery. It can also claim to be searching, and is then left out with `--without`.

The plan names the blocks that it gives up. `inspect` names chapters with no checkpoint or votes, and a checkpoint with no proof. The export reads both new sources of blocks, and a store's backup that is later than its voter's.

## What was weighed

| Option | Why not |
|---|---|
| One checkpoint under a fixed name | The copy would get one that is later than its chapters and bundles |
| The proof in a file of its own | A copy in any order often gets one file of the two |
| Keeping votes for hours | They have a fixed share of the disk, and any limit is too short for some copy |
| Cutting a marked log where its own bundles end, for good | Folders that were only moved each lack some bundle, so acknowledged events could be lost though all were on some disk |

## The cost

Each checkpoint is read once more and gains a few blocks, with no sync. About one older checkpoint stays for each doubling of the kept blocks, until the disk is nearly full. A marked voter with stores reads the bundles since its checkpoint twice. `recover plan` refuses for a second after a search has failed, or for six beside a silent broker.

## What is still open

- **A copy that retention overtakes.** Chapters go that it has yet to read, and the extracts that replace them are not on its list. It then has a gap, or no checkpoint. The broker cannot see a copy, and cannot hold retention back for one of unknown length. `inspect` and the plan name both. `TestABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents` is an expected failure.
- **A checkpoint that is copied before its proof,** or before that proof's bundles, by a copy that then outlasts all its votes. The broker starts from it, and cannot prove it. To fall back by itself would take a checkpoint from a broker that has just jumped, which looks the same and may be its last holder. Removing the file works, and the manual says so. `TestABackupWhoseNewestCheckpointHasNoProofIsRecovered` is an expected failure.

## Tests

`internal/tool/salvage/live_backup_test.go` copies folders file by file on the simulated host, and recovers and exports them. `TestSomeCheckpointOutlastsACopyOfAnyLength` checks which checkpoints stay.

**Found by** a tester, a model that did not write the code, on real processes.
