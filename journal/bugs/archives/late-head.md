# A head that landed late replaced a later one

**How it showed.** One copy's put of a head was held up while a copy from a later source ran. Both succeeded, and the archive ended at the earlier head. No step goes, and the next run or copy mends it.

**Cause.** A writer looked at the head, and then replaced it in a second request.

**Fix.** In S3, the put is conditional on the tag that the look saw. In a folder, a writer removes its rivals' unfinished files before it looks, so that their renames fail. A lock was not chosen, since a frozen archiver would hold it. [The backup's turns](two-archivers-spoil-backup.md) would have cost every reader several more requests.

**What remains.** A service that ignores or refuses conditional puts still has the moment between the two requests.

**Tests.** `TestNoWriteLosesTheOldCopyOfAnArchiveHoweverLateItLands`, and racing writers in the contract of buckets, for a folder and SeaweedFS.

**Cost.** None: the look was there before.

**Found by** the model that fixed the archives.

What remains is open, and `TestAServiceWithoutConditionalPutsKeepsARivalsLaterHead` is marked for it.
