# A backup's damaged piece was never stored again

**How it showed.** After one bit of a piece had flipped, later runs and `verify` succeeded, and `restore` failed.

**Cause.** A run looked only at a piece's length, and `verify` read no backup.

**Fix.** Each run compares every piece with its folder's, and `verify` reads a backup in S3. Our first version also looked into a folder's `_backup`, which only its owner may read, so `verify` failed for other users. A tester of the fix found that, and it is undone.

**Tests.** `TestABackupsDamagedPieceIsNamedAndStoredAgain` and `TestABackupWhoseListsAreGoneFailsToVerify`.

**Cost.** Each freshening downloads the whole backup, by default every ten minutes.

**Found by** an independent tester of archives (a model).
