# An old disk that nobody marked

## How it showed

Two liars decide blocks with three honest brokers. One of those three comes back on an old disk, and can reach only the liars and the two that missed the blocks. It trusts its log, since the others cannot decide without it, and the log forks. Running `setup finish` again made an empty log that was trusted in the same way.

## The cause

Nothing inside a folder can show that it is an old copy, and a peer that held a forgotten vote was heeded only before the broker began to vote.

## The fix

The broker now marks its own folder on any of this evidence. None of it needs the vote.

| Evidence | What it catches |
|---|---|
| A file in the state folder has a higher sequence number than the log, or another generation | A snapshot of the data disk that was rolled back, files copied over the old ones, and `setup finish` run again |
| That file is missing | The data disk, or its snapshot, on another machine |
| A file in the data folder, which is renamed with each vote, has another birth than it had or a later name than the log | Any restore file by file, even of the whole machine |
| In a folder of an earlier release, the file with the last block was born after that block's time | A copy of such a folder |
| A peer shows a vote that is in no log of this broker, even after it has begun to vote | The rest, once one honest holder of such a vote is in reach. The broker stops voting |

The outer file is [synced](bug-lost-seal.md) after each sync of the log, and before the votes are sent.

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

With only the keys, `setup finish` makes an empty log with no evidence beside it. Such a log is now marked if a block that it fetches holds a report which the broker signed before this run, by its calendar, and after the first block. A first try counted reports from before that block too, and marked four brokers after a power loss at the founding, in simulator seed 46. It is marked too if the broker jumps to a checkpoint before a block has shown it a report of this run. So a first start that comes after peers have let the first blocks go cannot make up a quorum until it has rejoined.

To mark it as soon as any block is known was not built. Liars could decide one block with the first honest brokers to start, and fall silent, and a new cluster would be stuck with no disk lost.

It is still missed if no block that it is shown has its report, if the new machine's calendar is behind that report, or if it is killed between storing its first blocks and its mark. The first is the proof above, with T at the founding. The tests are `TestALogThatIsFoundedAgainIsNotTrusted` and `TestALateFirstStartMakesUpAQuorum`.

## One lost disk beside f silent members

That stops the cluster, and the same runs show that it must. Let r start on an empty disk in the second and third runs. If L, B and r go on in the second, where A is silent, they go on in the third, and fork. That r knows of its loss does not help it, since it cannot tell the two apart. So it waits until 2f+1 others order its rejoin, or the members sign a recovery.

## Tests

`TestAnAnchoredLogMarksItselfOnlyIfItMayBeOld`, `TestALatePeerShowsAVotingBrokerAVoteThatItForgot` and the script `restore-unmarked`.

## A second try at breaking it

More than f marks stop the cluster, so this looked for false alarms. It found five faults, each with a test that failed first.

| Fault | Fix | Test |
|---|---|---|
| A kill or power loss while the outer file was made left a temporary file, and the broker never started again | That file is cleared first | `TestNoPowerLossMarksAnAnchoredLog`, which cuts the power at each change to either disk |
| To remove the outer file stopped a running broker, and marked it | It is made again within a second | `TestAnOuterFileThatIsRemovedUnderARunningLogIsMadeAgain` |
| A state folder that was full at the start left the whole run without an anchor, or marked a broker again after its rejoin | The write is tried each second | `TestALogIsAnchoredOnceItsStateFolderHasRoomAgain` |
| A file's time of birth was compared with its inode, if a new kernel or sandbox changed which of them it tells | Only like is compared with like. Inodes count only on ext4, XFS and Btrfs, since others may number files afresh at each mount | `TestBirthsOfDifferentKindsShowNoCopy`. No such file system was tried |
| A copied `tallylog dev` folder marked all seven brokers, and never became ready | `dev` takes the files for the originals | The script `dev-copied` |

These held: seven real brokers that were killed and started in turn as 4f05465, this build, 4f05465 and this build; and peers that show a broker any of its last votes (`TestNoVoteThatAPeerCanShowMarksAnIntactLog`). No device number is read.

A state folder that is lost while the broker is stopped still marks it, since that looks just like a snapshot on another machine.

## A third try

This asked whether those five fixes let an old disk vote unmarked. It found one older fault. A marked broker whose state folder was full could not replace the outer file, and left it as it was. A later backup then passed unmarked, and the sound log was marked again. The file is now written in place if there is no room (`TestAFullStateFolderLetsNoOldLogPassAfterARejoin`, which failed first).

## Three narrow cases

Those fixes had given these up, to avoid false marks.

| Case | Now | Test |
|---|---|---|
| Both folders are copied back, to a file system that tells another kind of birth | Any change of birth marks the log, which undoes the fourth fix above. A new kernel or sandbox can thus cost a broker one rejoin | `TestABirthOfAnotherKindMarksTheLogOnce` |
| The state folder is out of reach from some moment until the broker stops. It then comes back, and the data goes back to that moment or later | A broker that cannot write the outer file, or make it again, sends no more votes, and stops with that cause | `TestNoVoteIsSentWhileTheStateFolderIsOutOfReach` |
| In a `tallylog dev` folder, one broker's two folders are copied back together | Copies are taken for originals only if no broker's folder is an original | The script `dev-copied` |

## Three restores that passed on real processes

Each gave an acknowledged event's offset to another event.

| Restore | Cause | Fix | Test |
|---|---|---|---|
| The data alone, beside a state folder that had always been full | The inner anchor waited for the outer file, so the log stayed unanchored | It no longer waits. Such a broker is marked at each start until there is room | `TestAnOldLogIsMarkedThoughItsStateFolderNeverHadRoom` |
| Both folders, by `rsync` | The file whose birth counts never changed, and so was left alone | It is renamed with each vote, so any restore must make it anew | `TestBothFoldersRestoredOverTheOldFilesAreMarked` |
| A copy of an earlier release's folder, with no state file | It looked like the first start after an upgrade | An original's last block is in a file that is older than the block | `TestAFolderOfAnEarlierReleaseIsMarkedOnlyIfItIsACopy` |

To mark every unanchored log would stop a cluster that upgrades all at once, as one of the first release must. A file's time of change would also show a copy, but a container that sets its volumes' owner at each start would then mark every broker.

An earlier release's folder still passes if its state file is lost and its files keep their births, as in a snapshot of the disk, or tell none. It is then just what an upgrade finds. A broker that was far behind when it stopped for its upgrade may be marked needlessly.

**Found by** testers, models that did not write the code, on real processes.

## Cost

Each sync of the vote log is followed by one small write, its sync and a rename. Its time was not measured. A broker needs a writable state folder that outlives it. A folder that is moved to another disk or machine rejoins, so to move more than f at once takes a recovery.

**Found by** the models that reviewed the third release.
