# An old disk that nobody marked

## How it showed

Two liars decide blocks with three honest brokers. One of those three comes back on an old disk, and can reach only the liars and the two that missed the blocks. It trusts its log, since the others cannot decide without it, and the log forks. Running `setup finish` again made an empty log that was trusted in the same way. With more than f such disks no liar is needed, and an acknowledged offset is given out again.

## The cause

Nothing inside a folder can show that it is an old copy, and a peer that held a forgotten vote was heeded only before the broker began to vote.

## The fix

The broker marks its own folder on any of this evidence. None of it needs the vote. The *outer file* is `voted-*` in the state folder, which is [synced](bug-lost-seal.md) after each sync of the log, and before the votes are sent.

| Evidence | What it catches | Test |
|---|---|---|
| The outer file has a higher sequence number than the log, or another generation | A snapshot of the data disk, files copied over the old ones, and `setup finish` run again | `TestAnAnchoredLogMarksItselfOnlyIfItMayBeOld` |
| The outer file is missing | The data disk, or its snapshot, on another machine | The same, and `TestAnOldLogIsMarkedThoughItsStateFolderNeverHadRoom` |
| An empty file in the data folder has another birth than it had | A copy of the folder | The script `restore-unmarked` |
| An empty file in the state folder, which is renamed with each vote, has another birth than it had or a later name than the log | Any restore of both folders file by file | `TestBothFoldersRestoredOverTheOldFilesAreMarked` |
| The log's last file has another birth than the outer file says | A backup of this release, restored after an earlier one has run | `TestARestoreAfterAnEarlierReleaseHasRunIsMarked` |
| An earlier release wrote last, and the file with the last block was born after that block's time | A copy of such a folder | The same, and `TestAFolderOfAnEarlierReleaseIsMarkedOnlyIfItIsACopy` |
| An earlier release wrote last, and a file of the log had its times put back while another file was left alone | `rsync --inplace` | `TestARestoreAfterAnEarlierReleaseHasRunIsMarked` |
| A peer shows a vote that is in no log of this broker, even after it has begun to vote | The rest, once one honest holder of such a vote is in reach | `TestALatePeerShowsAVotingBrokerAVoteThatItForgot` |

The outer file must never fall behind. So it is written in place if there is no room (`TestAFullStateFolderLetsNoOldLogPassAfterARejoin`), and a broker that cannot write it stops (`TestNoVoteIsSentWhileTheStateFolderIsOutOfReach`).

## False alarms

More than f marks stop the cluster, so what strikes all brokers at once must mark none.

| Case | What is done | Test |
|---|---|---|
| A kill or power loss | The outer file comes first, and what a crash left of it is cleared | `TestNoPowerLossMarksAnAnchoredLog` |
| The outer file is removed, or has no room | It is made again within a second | `TestAnOuterFileThatIsRemovedUnderARunningLogIsMadeAgain`, `TestALogIsAnchoredOnceItsStateFolderHasRoomAgain` |
| Peers show a broker its last votes | Nothing is needed | `TestNoVoteThatAPeerCanShowMarksAnIntactLog` |
| A `tallylog dev` folder of any release is copied | Copies are taken for originals if no broker's folder is an original | `TestAnAdoptedCopyIsNotMarked`, the script `dev-copied` |

The tests of released folders unpack copies, and so adopt them as `dev` does. Real brokers do not, since such a copy looks just like a backup that would lose acknowledged events.

## Attempts that failed

- An empty file that never changed was left alone by `rsync`. To rename it with each vote closed that, but live copies of the data folder then failed (`TestAVoteRenamesNothingInTheDataFolder`). So the renamed file is in the state folder. To rename it less often would leave the votes in between unguarded.
- To compare only births of one kind spared a broker whose kernel changed, but passed a copy to another file system (`TestABirthOfAnotherKindMarksTheLogOnce`). Inodes count as births only on ext4, XFS and Btrfs.
- To mark every unanchored log would stop a cluster that upgrades all at once, as one of the first release must.
- A file's time of change alone would mark every broker in a container that sets its volumes' owner at each start.

## What is open beside an earlier release

An earlier release keeps no outer file. If only it cast the lost votes, or its backup comes back and the outer file is lost, only the log's own files can tell. They do not if they keep their births and all have their times set, as after `cp -a` over them, which looks like a change of owner. Nor do they in a snapshot, or with no births. A backup of this release that is restored in place after an earlier one has run is missed too. `TestEveryFileOverwrittenAfterAnEarlierReleaseHasRunIsMarked` is an expected failure.

## What cannot be closed

A snapshot of the whole machine, block by block, takes all local evidence back with it. So does a copy of both folders on a file system that tells no births, if it deletes the other files. No protocol is safe against that and also keeps the promise that all brokers can restart together beside f liars.

**The model.** There are n = 3f+1 brokers, and f is at least 1. A broker's acts depend only on its disks, its keys, its clocks, fresh random numbers and the messages that it gets. A message between honest brokers may take any finite time. The protocol is any one at all, with any number of rounds and any rule for a start. Suppose that it keeps both of these:

- *Progress.* If at most f brokers are silent and the rest are honest and in reach of each other, a request is decided. This holds even after all have restarted on intact disks.
- *Safety.* With at most f liars, no two honest brokers decide different blocks for one height, even if one honest broker starts on an earlier state of its machine.

**The proof.** Split the brokers into L, A and B, of f each, and one more, r. Take any moment T at which all have decided the same blocks, up to height h.

1. In the first run B is silent from T on, and a client sends request x to the rest. By progress L, A and r decide x at some height above h. They have done so by some time U.
2. In the second run all brokers stop at T, and start again after U on intact disks. A is silent, and x is never sent. Clients send other requests to L, B and r. By progress these decide blocks up to that height and beyond, none of which holds x, by some time V.
3. In the third run L lies. From T to U, B is down and L acts as in the first run. A and r get just what they got there, so A decides x. Then r's machine goes back to T, and r and B start when they did in the second run. L goes back to its own state of T, and acts as it did there. All messages of A, and all from before U, are delayed past V.

From U to V, B and r have the same disks, keys, clocks and messages in the third run as in the second. So they decide the same blocks, and B and A, all honest, differ at one height. There were only f liars and one old disk, so safety fails. Random numbers change nothing: those drawn after U are distributed alike in both runs, so the fork is as likely as progress is.

**What it leaves.** A fix must break an assumption.

| Assumption broken | What that takes |
|---|---|
| Progress after a restart | r waits for a word from A. Then f silent brokers stop any cluster in which another restarts |
| Progress in the first run | A block needs more than 2f+1 brokers. Then f silent ones stop any cluster |
| n = 3f+1 | 3f+3 brokers, for f liars and one old disk |
| r's acts depend only on what a snapshot restores | A counter in hardware, or a trusted service outside the cluster |
| Delays have no bound | A broker that is cut off for too long counts as a fault, which is no better |

So the rolled-back broker is one of the f faults unless its operator marks it. `TestAnUnmarkedOldDiskBesideTwoLiarsForksNothing` plays the second and third runs, and stays as an expected failure.

## Setup run again on a new machine

With only the keys, `setup finish` makes an empty log with no evidence beside it. Such a log is marked if a block that it fetches holds a report which the broker signed before this run, by its calendar, and after the first block. To count reports from before that block marked four brokers after a power loss at the founding, in simulator seed 46. To mark it as soon as any block is known would let liars decide one block with the first honest brokers, fall silent, and stop a new cluster.

It is still missed if no block that it is shown has its report, if the new machine's calendar is behind that report, or if it is killed between storing its first blocks and its mark. The first is the proof above, with T at the founding. The tests are `TestALogThatIsFoundedAgainIsNotTrusted` and `TestALateFirstStartMakesUpAQuorum`.

It is marked too if it jumps to a checkpoint before a block has shown it a report of this run. That also strikes a sound broker that first starts a few minutes late under load, which is open: `TestALateFirstStartFromACheckpointMakesUpAQuorum` is an expected failure. To fetch blocks for longer would gain little, since peers keep only about 2,048 below a stable checkpoint, and a checkpoint does not say who has reported. In a cluster that is founded under the fourth rules, it could list the brokers of which no block has held a report above height 0. That would be as safe as reading the blocks, and is not built.

## One lost disk beside f silent members

That stops the cluster, and the same runs show that it must. Let r start on an empty disk in the second and third runs. If L, B and r go on in the second, where A is silent, they go on in the third, and fork. That r knows of its loss does not help it, since it cannot tell the two apart. So it waits until 2f+1 others order its rejoin, or the members sign a recovery.

## Cost

Each sync of the vote log is followed by one small write, its sync and a rename. It was timed only [together with the other fixes](../docs/performance.md#what-this-releases-fixes-cost). A broker needs a writable state folder that outlives it, and a live copy of that folder can fail on the renamed file. A data or state folder that is moved to another disk or machine rejoins, so to move more than f at once takes a recovery, even at an upgrade. A broker that was far behind when an earlier release stopped may be marked needlessly. So is one whose files of an earlier release were copied in two passes, or had their modes changed one by one, and one that moves after going back. A tester showed each on real processes. The rule that does it also catches restores by `rsync --inplace`, and was kept, since a needless mark loses nothing.

**Found by** the models that reviewed the third release, and by testers, models that did not write the code, on real processes.
