# A sound broker is marked at its upgrade

**How it showed.** Two histories had all four brokers marked as restored at their first start after an upgrade, though none had lost a vote. In one, the folders had once been restored with `cp -R` over their files, and the brokers had rejoined and voted since. In the other, `cp -al` had made a hard-linked copy of each stopped broker's folder. A mark costs a rejoin, and more than f at once take a recovery. Nothing is lost.

**Cause.** An earlier release keeps no anchor, so only [the files' times](unmarked-disk-fork.md#what-is-open-beside-an-earlier-release) can show a restore in place. The label is written once, so one that was written after its birth stays so for good. A new link moves a file's time of change, as a restore that keeps times does.

**Why it is a limit.** Each history leaves just what a harmful one does, so any rule that spares it misses a mark, and that can fork the log.

| Harmless | Harmful | What is the same |
|---|---|---|
| The broker stops at T, and its files get links at U | It is backed up at T, votes on, is restored by `cp -a` over its files, and they get links at U | Bytes, births and times of contents are those of T. The link has replaced the one trace of the restore, the time of change, with U |
| The broker stops, is backed up and restored by `cp -R`, and the earlier release starts without a quorum | The same, but it votes between the backup and the restore | The restore has replaced every byte and time that those votes left |

A broker that has also voted since its restore has blocks with its own later reports. Those could be told from blocks before the backup only by comparing their calendar readings with the label's time. A clock that was set back before a fresh restore would pass that test, and no other promise depends on a clock, so it was not built.

Only the first three releases kept no anchor, so an upgrade from the fourth meets none of this. [The guarantees](../../../docs/guarantees.md#what-no-design-can-promise) state the limit.

**Tests.** `TestAHarmlessHistoryMarksOnlyAFolderWithoutAnAnchorAndOnlyOnce` plays both histories, and checks the bound.

**Found by** a tester, a model that did not write the code, on real processes.

**Later.** Files' times no longer count. [The operator says](folder-poses-as-early.md) which history it was.
