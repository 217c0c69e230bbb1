# A reader starved the spool

**How it showed.** With `spool_bytes = "8MiB"`, a backlog of 100 MB drained in 2.2 s. Beside a participant that kept 2,048 asks open for single late events, it had not drained after 45 s.

**Cause.** Any reader of an uncommitted event was sent to the spool, past the fair queue of the disks. The spool's files had one queue for all members, each read took a whole chunk, and the sweep waited until that queue was empty.

By reading, there were two more ways. A reader's single events from bundles were put in the spool, where they cut a hole into many, and a passage fills only each lane's first. And the sweep began each lane wherever the last owner that it heard of stood, even that of an own group far ahead.

**Fix.** Only [needed events](../../decisions/diversions.md) are read from the files, put in the spool after a read, or swept for. Others come from the spool's memory or from bundles. Members take turns at the files, also at a sibling's, and the sweep has a turn as a member does. It begins at the hindmost owner that is past the leading commit. The same backlog now drained in 4.8 s beside the reader, and in 3.3 s alone, on crowded cores.

**Tests.** `TestOnlyOwnersReadTheSpoolsFiles`, `TestAReaderLeavesNoScrapsInTheSpool`, `TestAnOwnGroupDoesNotSteerTheSweep` and `TestOneMembersReadsOfTheFilesHoldUpNeitherAnothersNorWhoeverPuts`.

**Cost.** A reader or own group within another group's long backlog goes as slowly as it would in committed history. A sibling of the last release ignores the two new fields of an ask, and serves it as before.

**Found by** a tester, a model that did not write the code.
