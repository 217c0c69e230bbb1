# A sound broker is marked at its upgrade

**How it showed.** Two histories had all four brokers marked as restored at their first start after an upgrade, though none had lost a vote. In one, the folders had once been restored with `cp -R` over their files, and the brokers had rejoined and voted since. In the other, `cp -al` had made a hard-linked copy of each stopped broker's folder. A mark costs a rejoin, and more than f at once take a recovery. Nothing is lost.

**Cause.** An earlier release keeps no anchor, so only [the files' times](bug-unmarked-disk-fork.md#what-is-open-beside-an-earlier-release) can show a restore in place. The label is written once, so one that was written after its birth stays so for good. A new link moves a file's time of change, as a restore that keeps times does.

**Why it is open.** The same signs catch real restores, which could fork the log. Only the dates of its blocks could tell an old restore from a fresh one, and a cluster whose time is ahead would then let a fresh one pass. A file with a second name may have been restored in place too. [The manual](../docs/operations.md#restoring-from-a-backup) lists both cases.

**Tests.** `TestAFolderThatHasVotedSinceItsRestoreIsNotMarkedAtAnUpgrade` and `TestAFolderWithAHardLinkedBackupIsNotMarkedAtAnUpgrade` are expected failures.

**Found by** a tester, a model that did not write the code, on real processes.
