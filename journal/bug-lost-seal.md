# A damaged last vote without its seal

## How it showed

The seal after a synced frame is not itself synced. If a power loss takes it, and the frame is then damaged, the log takes that frame for a torn write. The broker has forgotten a vote that it sent, and is not marked.

## The fix, in part

[The file in the state folder](bug-unmarked-disk-fork.md) says how many frames were synced, and is synced itself each second. So the log is now marked unless the vote is from the last second before the power loss. `TestADamagedLastVoteWithoutItsSealMarksTheLog` shows that.

## What is left

`TestADamagedVoteFromTheSecondBeforeAPowerLossMarksTheLog` is an expected failure. A busy broker always has a vote in that second, so there the fault still takes only a power loss and damage to that one frame. The disk then holds what a torn write could have left.

| Option | Result |
|---|---|
| Mark the log at every torn tail | Not built. One power loss could mark more than f brokers, and stop the cluster |
| Sync the seal before the vote is sent | Not built. It doubles the syncs in each round |
| Write each frame twice in one sync | Not built. It changes the format, and damage to a page can take both copies |

## A second try at breaking it

The power was cut at each change to either disk, and no sound log was marked. To sync the outer file beside each vote, at no cost in time, would not do: it could then be ahead of a log that lost only an unsent vote, which is the first option above.

**Found by** the models that reviewed the third release.
