# An archiver replaced a backup that had the last copy of events

**How it showed.** After a recovery from an older backup, an archiver with an empty `--backup-dir` replaced the newer backup in S3, and 50 acknowledged events were gone. A newly founded cluster's archiver replaced the old cluster's backup in the same way.

**Cause.** Only the local folder was asked whether a recovery had cut it. A list in the bucket that could not be read counted as no backup.

**Fix.** A list now says which era, block and chapter its backup reaches. For a list of the fifth release, that comes from its manifest. The archiver refuses a backup that a recovery may have cut, that is ahead of the cluster, whose last chapter is another, or whose list it cannot read. The judgement of eras is the same code as for a folder.

**Tests.** `TestABackupThatMayHaveMoreThanTheClusterIsLeftAsItIs` and `TestAnotherClustersBackupIsLeftAsItIs`. They use the new list, so only the testers' scripts were seen to fail before. `TestWhatTheFifthReleaseStoredOpensWhole` has that release's objects.

**Cost.** After such a recovery no new backup reaches the bucket until an operator has moved the old one.

**Found by** an independent tester of archives (a model), and the second case by an independent tester of the operator's tools (a model).
