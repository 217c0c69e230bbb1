# Killed archivers leave objects that nothing names

This is a clause of row A7 of the list of known faults.

**How it showed.** Kills left notes, small indexes and pieces of backups for ever.

**Cause.** Each is stored before the head or list that names it.

**Fixed in part.** A backup's run now lists its pieces, and deletes those from earlier turns that it does not need. Notes and indexes stay, since another part may be about to name one.

**Tests.** `TestNoWriteLosesTheOldCopyOfABackup` counts the pieces. `TestAKilledArchiverLeavesNoObjectForEver` is marked.

**Found by** a model that read the journal for admitted faults.
