# Old versions of a backup kept expired events

**How it showed.** A versioned bucket had just the lifecycle rule that the archiver asked for. With `--backup`, all 200 expired payments stayed in old versions under `_backup`, and `doctor` said "it keeps nothing past an archive_age". It said so for a rule of 36,500 days too.

**Cause.** [The check](versioned-bucket.md) covered only topics' folders, and took any number of days for none.

**Fix.** A backup has every topic, so its folder needs a rule if any topic has an `archive_age`. An archiver with `--backup` checks that at its start and before each backup, and `doctor` does if the bucket has a backup. `doctor` gives the days that the rules add.

**Tests.** `TestAnAgeIsRefusedWhereOldBackupsWouldKeepItsEvents`, and the days in the bucket's test of lifecycle rules.

**Cost.** An archiver with `--backup` that ran before may refuse to start until the rule is there.

**Found by** an independent tester (a model), on a mock of S3.
