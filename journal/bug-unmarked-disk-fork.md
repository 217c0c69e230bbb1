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
| A file in the data folder has another time of birth than it had | Any restore file by file, even of the whole machine |
| A peer shows a vote that is in no log of this broker, even after it has begun to vote | The rest, once one honest holder of such a vote is in reach. The broker stops voting |

The outer file is written after each sync of the log and before the votes are sent. It is synced once a second, since a sync for each vote would put a second disk into every round. So a power loss followed by a rollback to a snapshot from its last second is missed.

## What cannot be closed

A snapshot of the whole machine, block by block, takes all local evidence back with it. So does `setup finish` on a new machine that has only the keys. Take two runs with seven brokers:

1. Brokers 3 and 4 die, and 0, 1 and 2 restart on intact disks. Nobody lies.
2. Brokers 0 to 4 first decide more blocks, of which 5 and 6 hear nothing. Broker 2's machine is rolled back, liars 0 and 1 act as in the first run, and 3 and 4 are cut off.

Brokers 2, 5 and 6 have the same disks, and get the same messages, in both. Only f brokers are down in the first, so they must go on. Then they go on in the second, and that is a fork. A clock does not help, since an outage can last any time. The only ways out are to give up progress with f down after a restart, or a counter in hardware that no snapshot restores.

There the rolled-back broker is one of the f faults unless its operator marks it. `TestAnUnmarkedOldDiskBesideTwoLiarsForksNothing` plays both runs, and stays as an expected failure.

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

Reading showed three narrow cases that the fixes gave up, to avoid false marks. None was run.

- Both folders are copied back, to a file system that tells another kind of birth, or none.
- The state folder is out of reach from some moment until the broker stops. It then comes back, and the data goes back to that moment or later.
- In a `tallylog dev` folder, one broker's two folders are copied back together.

## Cost

Each sync of the vote log is followed by one small write. Its time was not measured. A broker needs a writable state folder that outlives it. A folder that is moved to another disk or machine rejoins, so to move more than f at once takes a recovery.

**Found by** the models that reviewed the third release.
