# Backups of running brokers could not be recovered

All of this is closed by [`tallylog backup`](../../decisions/backups.md), and copies of running folders are no longer backups. The first fix below, older checkpoints with proofs appended, went with that. The rest of this file is as it stood before.

## How it showed

Four members copied their running brokers' folders, as the manual allows, and then lost every disk.

- After an `rsync` of 12 s, each backup had all 28,410 events and no checkpoint. The export gave nothing, and the recovery failed.
- After a `cp -R` of 0.1 s, the newest backup sometimes had blocks whose bundles were in no backup. It handed them to the other brokers, and none could execute them.

## The cause

A copy lists the folder, and reads each file later. It loses files that go meanwhile, and gets a later state of those that are written to. Checkpoints lasted about 3 s under load, and the votes that prove them 2,048 blocks. And a broker showed every block in its log, though no recovery can go back past one that was shown.

## The fix

**Checkpoints outlast a copy, and prove themselves.** Once f+1 brokers have reported a checkpoint in a block, the decisions up to that block are appended to its file. For each power of two, the first such checkpoint stays in each of the last two spans of that many blocks. So a copy that lasts n blocks finds one that was less than 2n old when it began. Earlier releases read the file as before.

A marked broker takes up the blocks of such a proof that its log lacks, each once its bundles are found. If it cannot ask one of its stores it says so, and `recover plan` then refuses.

The plan names the blocks that it gives up. `inspect` names chapters with no checkpoint or votes, and a checkpoint with no proof. The export reads the proofs, and looks for a block's bundles in the chapter of any store that covers its height. At first it did so only in a store whose own voter's folder was given, and a tester showed that it then missed bundles that three given folders had.

**A store ignores a `restart` file that is later than its places.** The same tester copied running stores for 16 s, and 460 of 1,490 acknowledged events were neither exported nor recovered. The copy got a late `restart` file, by which their bundles were no longer loose, and not the new `places-*` that named them. The file now names the top chapter that it follows. If that is absent, the store scans its last 4 GiB of bundles, as it does without the file. So does a store whose chapters have all expired. Earlier releases pass over the new field, and copies of their stores still have the fault.

## An attempt that failed

For the second fault, a marked broker cut its log at the first block whose bundles it lacked, and set the rest aside. Each block came back once the member's stores or another member supplied its bundles, and a plan gave up the others. That took "not found" for "nobody has it", and so lost acknowledged events:

- A tester, a model that did not write it, restored one voter beside three other members' intact stores. The recovery kept 4,620 of 4,835 events, where the build before kept all. A store finds a filed bundle by its ref only near its own voter's checkpoint, and an empty voter gets that checkpoint only after the plan is applied.
- The same tester restored one slow copy of a voter beside its own whole stores, and the recovery kept 3,184 of 4,560 events. The search saw only three chapters past the checkpoint, as did the export.
- The model that undid it found the same without stores. A search that had failed stayed failed until the next one succeeded. So a plan could hear a broker that had just started with the bundles, and still give their blocks up. A broker that the admins reach and the searcher does not would do the same.

A stop from which events can be exported is the lesser harm, so the cut was removed for every cluster. A sound fix needs each heard broker to say in its signed account which of those bundles it and its stores have.

## What was weighed

| Option | Why not |
|---|---|
| One checkpoint under a fixed name | The copy would get one that is later than its chapters and bundles |
| The proof in a file of its own | A copy in any order often gets one file of the two |
| Keeping votes for hours | They have a fixed share of the disk, and any limit is too short for some copy |
| Cutting a marked log where its own bundles end, for good | Folders that were only moved each lack some bundle, so acknowledged events could be lost though all were on some disk |

## The cost

Each checkpoint is read once more and gains a few blocks, with no sync. About one older checkpoint stays for each doubling of the kept blocks, until the disk is nearly full. `recover plan` refuses for a second after a search has failed, or for six beside a silent broker.

## What is still open

- **Votes that are later than every backup's bundles.** The recovery stops, as for [any lost bundle](lost-bundle.md). The plan shows it, unless only the kept lock lacks a bundle, and the export works. The expected failures are `TestBackupsWhoseVotesAreLaterThanTheirBundlesAreRecovered`, `TestEveryMomentOfABlockMayFallBetweenABackupsBundlesAndItsVotes` and `TestABackupThatOutlastsTheNewestCheckpointsIsExportedAndRecovered`. So is `TestMarkedBrokersWhoseStoresAreDownGiveNothingUp`, which wants the refusal that a fix would need. Today nothing is given up there, and the plan does not refuse.
- **A copy that retention overtakes.** Chapters go that it has yet to read, and the extracts that replace them are not on its list. It then has a gap, or no checkpoint. The broker cannot see a copy, and cannot hold retention back for one of unknown length. `inspect` and the plan name both. `TestABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents` is an expected failure.
- **A checkpoint that is copied before its proof,** or before that proof's bundles, by a copy that then outlasts all its votes. The broker starts from it, and cannot prove it. To fall back by itself would take a checkpoint from a broker that has just jumped, which looks the same and may be its last holder. Removing the file works, and the manual says so. `TestABackupWhoseNewestCheckpointHasNoProofIsRecovered` is an expected failure.

## Tests

`internal/tool/salvage/live_backup_test.go` copies folders file by file on the simulated host, and recovers and exports them. `TestSomeCheckpointOutlastsACopyOfAnyLength` checks which checkpoints stay. `TestARecoveryKeepsTheBlocksWhoseBundlesOnlyOtherMembersStoresHave` and `TestARecoveryKeepsTheBlocksWhoseBundlesALateBrokerHas` fail with the attempt that was undone.

**Found by** a tester, a model that did not write the code, on real processes.

## The three tests that stayed marked

`TestEveryMomentOfABlockMayFallBetweenABackupsBundlesAndItsVotes` was refuted by a run. A plan gives up a lock whose bundle nobody has, but only after a search, which the first request for a plan starts. The test asked once. It now asks again, as the command tells operators to, and passes at every moment.

`TestABackupWhoseNewestCheckpointHasNoProofIsRecovered` is open. Its copy has no votes at all, so nothing but one broker's word proves any checkpoint. A fix would bring back the proofs that were appended to older checkpoints, and was not tried.

### An argument that no fix can exist: a copy that retention overtakes

`TestABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents` lists a folder, and reads its chapters after one topic's retention has passed them. A broker cannot see that a copy is being made, so it can neither **wait** for one nor **refuse** it. It would have to keep every name that a listing may have seen for as long as any topic keeps an event under it. It could do that only by keeping the whole chapter, which breaks the other topic's retention, or by writing the kept part under the old name. The copy then has files from two moments, and may read the checkpoints last, when all that it listed are gone. With a fixed name for those too, it may read the checkpoint later than the bundles, and lack the chapters between, which were not on its list and which alone link the two. So no layout with a chain of files makes every such copy provable. `tallylog backup` exists for that reason.

An independent reviewer (a model) broke this: on paper, it covers only a chain of files, and each topic could have its own files, with lasting names and a quorum's signatures inside, so that each proves itself whenever it is copied. So it is open.

What a copy of a running folder lacks has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
