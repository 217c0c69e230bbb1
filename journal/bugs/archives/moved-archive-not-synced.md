# An archive that had been moved was claimed before it was synced

**How it showed.** By reading only: an archiver claimed, and a copy passed over, files that `cp` had just written.

**Cause.** Only a put synced anything.

**Fix.** An archiver that has found objects syncs the folder's file system before its next head, and a copy does so at its end.

**Tests.** `TestWhatIsFoundInABucketIsSyncedBeforeItCounts` shows the call. No power was cut.

**Cost.** One sync of the whole file system at each start.

**Found by** the model that fixed the same fault of brokers.
