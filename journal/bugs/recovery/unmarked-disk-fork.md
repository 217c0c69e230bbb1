# An old disk that nobody marked

## How it showed

Two liars decide blocks with three honest brokers. One of those three comes back on an old disk, and can reach only the liars and the two that missed the blocks. It trusts its log, since the others cannot decide without it, and the log forks. Running `setup finish` again made an empty log that was trusted in the same way. With more than f such disks no liar is needed, and an acknowledged offset is given out again.

## The cause

Nothing inside a folder can show that it is an old copy, and a peer that held a forgotten vote was heeded only before the broker began to vote.

## The fix

The broker marks its own folder on any of this evidence. None of it needs the vote. The *outer file* is `voted-*` in the state folder, which is [synced](../disks/lost-seal.md) after each sync of the log, and before the votes are sent.

| Evidence | What it catches | Test |
|---|---|---|
| The outer file has a higher sequence number than the log, or another generation | A snapshot of the data disk, files copied over the old ones, and `setup finish` run again | `TestAnAnchoredLogMarksItselfOnlyIfItMayBeOld` |
| The outer file is missing | The data disk, or its snapshot, on another machine | The same, and `TestAnOldLogIsMarkedThoughItsStateFolderNeverHadRoom` |
| An empty file in the data folder has another birth than it had | A copy of the folder | The script `restore-unmarked` |
| An empty file in the state folder, which is renamed with each vote, has another birth than it had or a later name than the log | Any restore of both folders file by file | `TestBothFoldersRestoredOverTheOldFilesAreMarked` |
| The log's last file has another birth than the outer file says | A backup of this release, restored after an earlier one has run | `TestARestoreAfterAnEarlierReleaseHasRunIsMarked` |
| An earlier release wrote last, and the file with the last block was born after that block's time | A copy of such a folder | The same, and `TestAFolderOfAnEarlierReleaseIsMarkedOnlyIfItIsACopy` |
| An earlier release wrote last, and the log's last file was changed after the time of its contents | `rsync --inplace`, and `cp -a` over the old files | `TestEveryFileOverwrittenAfterAnEarlierReleaseHasRunIsMarked` |
| An earlier release wrote last, and the label was written after its birth | `cp -R` over the old files | `TestARestoreAfterAnEarlierReleaseHasRunIsMarked` |
| A peer shows a vote that is in no log of this broker, even after it has begun to vote | The rest, once one honest holder of such a vote is in reach | `TestALatePeerShowsAVotingBrokerAVoteThatItForgot` |

The outer file must never fall behind. So it is written in place if there is no room (`TestAFullStateFolderLetsNoOldLogPassAfterARejoin`), and no vote is sent until it is written. A broker waits if even that is refused for want of room, and stops on any other failure (`TestNoVoteIsSentWhileTheStateFolderIsOutOfReach`).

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
- A file's time of change at every start would mark every broker in a container that sets its volumes' owner each time. So it counts only when an earlier release wrote last. It at first counted only beside a file that was left alone, which spared such containers and missed `cp -a`.

## What is open beside an earlier release

The three rules above that go by files' times have since given way to [the operator's word](folder-poses-as-early.md), and their tests with them. This section is as it was before.

An earlier release keeps no outer file. If only it cast the lost votes, or its backup comes back and the outer file is lost, only the log's own files can tell. These restores leave them just as a harmless event does:

| The restore | Leaves the same as | So to mark it would mark |
|---|---|---|
| A snapshot, or a copy on a file system with no births | An earlier release that stopped at that moment | Every broker at an upgrade, which from the first release all make at once |
| The files of votes alone, written in place with new times | An earlier release that was started again without a quorum | Every broker of a cluster that is upgraded in an outage |
| This release's backup, written in place after going back | A change of owner under this release | Every such container at every start, so that a restart of all would take a recovery |

In each, the broker's disks are the same in both runs, so the proof below applies with the harmless event as its second run. So this is a limit, like a snapshot of the whole machine, and it concerns only the first three releases. A member can now go back only to the fourth, which keeps the outer file (`TestThisReleasesBackupOverwritingTheLastReleasesVotesIsMarked`).

### An argument that no fix can exist: the three marked tests of the vote log

Each needs a release that keeps no anchor to have written last. Each has a twin run that leaves the same files, with the same births and times, and that needs the opposite answer.

| Marked test | Its twin |
|---|---|
| `TestAFolderThatHasVotedSinceItsRestoreIsNotMarkedAtAnUpgrade` | That later state is itself a backup. The broker votes on, and `cp -R` puts it back slowly, with the label first |
| `TestAFolderWithAHardLinkedBackupIsNotMarkedAtAnUpgrade` | The broker votes on, `cp -a` puts the backup back in place, and then the links are made |
| `TestThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked` | Nothing is restored, and the files are given their owner again |

In the first two twins the broker has forgotten votes, so not to mark it can fork the log. The dates in its blocks would differ from its files' times only if clocks agreed, and safety may not rest on that. In the third, to mark it would make each restart of all containers a recovery. A mark is itself the way of **waiting,** for a rejoin. **Refusing** to start until an operator says which run it was would stop the same sound clusters, and `mark-restored` already lets one say so.

An independent reviewer (a model) broke this for the third test: on paper, this release could write its folder in a form that releases with no anchor refuse to open, so that none can vote after it. So it is open. An independent reviewer (a model) tried counts of links and asking every peer (all may have been restored alike) for the first two, and found no fix.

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
| n = 3f+1 | 3f+2 brokers with quorums of n-f, for f liars and one old disk. I first wrote 3f+3, which is one too many |
| r's acts depend only on what a snapshot restores | A counter in hardware, or a trusted service outside the cluster. A member's stores could be that only if its voter never voted while they were out of reach, and many members have none |
| Delays have no bound | A broker that is cut off for too long counts as a fault, which is no better |

So the rolled-back broker is one of the f faults unless its operator marks it. Version 5 of the rules allows [any size](../../decisions/seats.md), and each member past 3f+1 covers one such disk. `TestFewerLiarsAndOldDisksThanTwoQuorumsShareForkNothing` plays the second and third runs within that bound, and `TestOneMoreOldDiskCanForkTheLog` just past it. `TestAnUnmarkedOldDiskBesideTwoLiarsForksNothing` is marked for that case.

## An argument that no fix can exist for a pod

The proof above covers refusing and waiting, since either breaks progress in its second run. A pod whose two volumes are both rolled back in place has the same files, births, claims and settings as one that was only stopped, and a new process in both cases. So it is the broker r of that proof. Only a counter outside both volumes, written before each vote, could tell the two apart. One that is written at each start would miss a snapshot from the last run.

An independent reviewer (a model) broke this: on paper, the proof holds for its model, but a pod can keep the counter that it names in an object of its orchestrator, written before each vote, which costs only speed and availability. So it is open.

In an attempt that needs no orchestrator, a restarted broker trusted its log only once every peer had answered. `TestAnUnmarkedOldDiskBesideTwoLiarsForksNothing` then passed. But two tests in which brokers restart while another is down made no progress, so it was dropped. The counter in an orchestrator was not built.

## Setup run again on a new machine

With only the keys, `setup finish` makes an empty log with no evidence beside it. The first fix looked for the broker's earlier reports in the blocks that it fetched. That missed it beside two liars and two brokers that had no such block, and it marked a sound broker that first started late and took a checkpoint.

**The fix.** A new log draws a name at its first start, and is not trusted until peers have *enrolled* it. Each broker keeps a roll of the first log that it meets of each peer, syncs that before it answers, and enrols no other. It enrols none of a peer whose rejoin it has decided or locked, and none at all once its own folder has been marked. A log needs 2f+1 of the 3f others. It needs only 2f if it is the *sole* one: the first that `setup finish` made for this cluster in the very folder that `setup init` made, and not moved since. Births show both. A log that f+1 refuse is marked. None of this needs the vote.

**Why it is safe.** A broker has at most one sole log. So of two logs, one needed 2f+1 others and the other at least 2f, which share f+1, and one of those is honest and refuses the second. A rejoin is locked by 2f+1 others, so the same count holds if the first log came to vote that way. A rejoin in the first block leaves no trace in the state, so such a log asks for another.

That counts on the honest peer's roll. One that was itself set up again has lost it, so the look at the blocks stays as a second guard. A machine that is rolled back to before its first start has a sole log twice, which is the case above.

**What cannot be closed.** A log that is not known to be sole cannot make up a quorum at its first start. Take the three runs of the proof with r not yet started at T, and with r set up again where it was rolled back. If L, B and r go on in the second run, they fork in the third. A list of the brokers that have never reported, kept in checkpoints, would not help: B's lacks r in both runs.

**Tests.** `TestABrokerSetUpAgainFromItsKeysBesideTwoLiarsForksNothing` forks if 2f are enough for any log. `TestALateFirstStartFromACheckpointMakesUpAQuorum`, `TestABrokerEnrolsOnlyALogThatMayBeTheFirst` and the script `set-up-again` have the rest.

**Cost.** Brokers that are set up from copies of their keys, as the packages' are, start a cluster only once 2f+2 are up, so f absent members can delay a founding. One of them that first starts while f others are down waits, however little it is late. A peer that was marked, or whose log an earlier release began, enrols nobody.

**A founding beside an earlier release.** A tester found that a new cluster with brokers of both releases may never start, and that nothing said why. It cannot safely be made to. A peer of an earlier release keeps no roll, and says the same hello to two logs of one broker. If that counted, or if fewer enrolments did beside it, it could be the one honest peer that both logs share, and both would vote in one round. So the log and `status` name the cause and the remedy, which is to found the cluster on the earlier release and upgrade then. To upgrade the others instead is no remedy, since their peers have met those logs without a name. That warning went when the third rules were retired, since this build founds no cluster that those releases can join.

## One lost disk beside f silent members

That stops the cluster, and the same runs show that it must. Let r start on an empty disk in the second and third runs. If L, B and r go on in the second, where A is silent, they go on in the third, and fork. That r knows of its loss does not help it, since it cannot tell the two apart. So it waits until 2f+1 others order its rejoin, or the members sign a recovery.

## Cost

Each sync of the vote log is followed by one small write, its sync and a rename. It was timed only [together with the other fixes](../../decisions/measurement.md#what-the-fourth-releases-fixes-cost). A broker needs a writable state folder that outlives it, and a live copy of that folder can fail on the renamed file. A data or state folder that is moved to another disk or machine rejoins, so to move more than f at once takes a recovery, even at an upgrade. A broker that was far behind when an earlier release stopped may be marked needlessly. So is one whose files of an earlier release were copied in two passes, or given an owner, a mode or a hard link after it stopped, and one that moves after going back. So is one that was ever restored over its files under an earlier release, though it has rejoined since. Only the dates of its blocks could tell that from a fresh restore, and a cluster whose time is ahead would then let a fresh one pass. More than f of those that upgrade at once take a recovery. The rule that does it also catches restores in place, and was kept, since a needless mark loses nothing.

**Found by** the models that reviewed the third release, and by testers, models that did not write the code, on real processes.

A machine that is rolled back unnoticed has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
