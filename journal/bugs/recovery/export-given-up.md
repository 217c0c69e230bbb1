# The export printed events that a recovery had given up

## How it showed

After a recovery that lost events, `recover export` was given two folders from before it and two present ones. With an old one first, it printed given-up events at the offsets of acknowledged ones, and said that it had left them out.

## The cause

It tried the folders in rotation, and took the first stretch of a lane whose end f+1 folders had. Folders of the given-up history counted among those. Reading the rest of the export showed four more ways to a false event:

- It learnt of recoveries only from the vote logs, which are trimmed and can be lost.
- It ignored the recoveries in the cluster file.
- It assumed that no recovery is itself given up by a later one.
- It added a checkpoint's holders to its signers. A label proves nothing, so one member could count twice.

## The fix

A lane is proved backwards from the checkpoint's head, through any folder whose events lead to the head reached so far. The order of the folders therefore cannot matter. Only before a gap in all of them does the word of f+1 count, and only that of folders whose latest checkpoint is from between the same recoveries as the one in use. Each run is checked again before it is printed.

Recoveries are learnt from vote logs, the `recoveries` file, checkpoints and the cluster file. Any sign of one, proven or not, ends what is taken from earlier terms. Earlier blocks and checkpoints are taken only from folders that went through the latest proven recovery. If such a folder went on past an earlier recovery, the export stops at that one. A checkpoint needs f+1 holders or f+1 signers.

If no honest folder and no cluster file tells of a recovery, nothing can show that it happened.

A second tester found that the cluster file left out recoveries made under the third rules. It now has them all, once the fourth rules are in force. Until then it has none, since the earlier releases that may have to read it would refuse it. `TestTheClusterFileTellsOfARecoveryUnderTheThirdRules` shows that.

## Tests

`TestNoMixOfFoldersExportsAGivenUpEvent`, `TestTheClusterFileTellsThatEveryFolderWasGivenUp`, `TestARecoveryThatWasItselfGivenUpIsNotExported` and `TestOneMemberDoesNotCountTwiceForACheckpoint`.

## Cost

A forged folder can shorten the export by claiming a recovery. The export then names that folder, and exits with 1. A backup from before a recovery still supplies events, but is no witness for those before a gap. A given-up folder that is exported alone with a newer cluster file now exits with 1, and says why. Speed was not measured.

**Found by** a tester, a model that did not write the code, on real processes. The model that was fixing it found the other four ways.
