# A damaged last vote without its seal

## How it showed

The seal after a synced frame was not itself synced. If a power loss took it, and the frame was then damaged, the log took that frame for a torn write. The broker had forgotten a vote that it sent, and was not marked.

## The fix

[The file in the state folder](../recovery/unmarked-disk-fork.md) says how many frames were synced. It is now synced after the log and before each vote is sent, where at first it was synced once a second. If the state folder has had no room for that file since the start, the seal is synced instead. This needs no vote, and changes no format.

| Option | Result |
|---|---|
| Mark the log at every torn tail | Not built. One power loss could mark more than f brokers, and stop the cluster |
| Always sync the seal | It costs as much, and damage to a page can take both frame and seal |
| Write each frame twice in one sync | Not built. It changes the format, and has the same weakness |
| Sync the outer file at the same time as the log | Not built. It could then be ahead of a log that lost only an unsent vote, which is the first option |
| Sync the outer file after the log | Chosen. It also catches a rollback to a snapshot from just before a power loss |

## Tests

`TestADamagedVoteFromTheSecondBeforeAPowerLossMarksTheLog`, `TestADamagedLastVoteMarksALogWhoseStateFolderWasAlwaysFull` and `TestASnapshotFromJustBeforeAPowerLossIsMarked`. The first used to erase the seal by hand, whether or not it was synced. It now cuts the power of both disks, with 32 seeds.

## Cost

Each vote waits for two syncs in turn, one of them on the state folder's disk. It was timed only [together with the other fixes](../../decisions/measurement.md#what-the-fourth-releases-fixes-cost). Simulated brokers have no state folder, so their timings leave the second out.

**Found by** the models that reviewed the third release.
