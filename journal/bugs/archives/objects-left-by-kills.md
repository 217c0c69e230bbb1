# Killed archivers leave objects that nothing names

**How it showed.** Kills left notes, small indexes and pieces of backups for ever.

**Cause.** Each is stored before the head or list that names it.

**Fix.** A backup's run lists its pieces, and deletes those from earlier turns that it does not need. An archiver lists a topic's notes and indexes at its start. Another part may be about to name one, so it waits until its head has indexed and merged every step. It then deletes those that the head does not name, which would lose to the head's own in any case.

**Tests.** `TestNoWriteLosesTheOldCopyOfABackup` counts the pieces, and `TestAKilledArchiverLeavesNoObjectForEver` the indexes.

**Cost.** Two listings for each topic at a start. The indexes of steps that a recovery gave up go too, though those steps stay.

**Found by** a model that read the journal for admitted faults.
