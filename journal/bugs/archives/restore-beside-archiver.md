# A restore failed beside a healthy archiver, and was not durable

**How it showed.** A restore that outlasted one freshening failed with "no such object". A power cut just after a restore took its folder away. And a `--backup-dir` with `lost+found` was never uploaded.

**Cause.** The archiver deletes the pieces of the list that the restore had read. The restore synced files but no folder. The upload took every entry for a file.

**Fix.** After a fault, a restore goes on with any later list, and fetches only the pieces that differ. It syncs its folder and that folder's name. The upload passes over folders, and holds its folder's lock.

**Tests.** `TestARestoreGoesOnBesideAnArchiver`, `TestARestoreThatEndsWellSurvivesAPowerLoss` and `TestTheFifthReleasesBackupIsFreshenedEvenFromTheRootOfAVolume`. The script for SeaweedFS traces the restore's syncs.

**Cost.** None that was noticed.

**Found by** an independent tester of archives (a model).
