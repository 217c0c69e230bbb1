# A head that lands late replaces a later one

**How it showed.** One copy's put of a head was held up while a copy from a later source ran. Both succeeded, and the archive ended at the earlier head. No step goes, and the next run or copy mends it.

**Cause.** A writer looks at the head just before it replaces it, but a bucket has no locks.

**Still open.** The [backup's turns](two-archivers-spoil-backup.md) would cost every head and every reader several more requests. A conditional put was not tried.

**Tests.** `TestNoWriteLosesTheOldCopyOfAnArchiveHoweverLateItLands` is marked. `TestTheNextCopyOrRunMendsWhatALateWriteHasLeft` passes.

**Found by** the model that fixed the archives.
