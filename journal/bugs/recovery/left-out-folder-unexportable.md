# A broker that was left out could no longer export its only copy

**How it showed.** A broker that was left out of a recovery came back, stopped, and said that `recover export` could read its events. The export then had 300 of its 1,810 acknowledged events.

**Cause.** Before it stopped, the broker kept the new era's certificate. A folder that is exported alone followed its own certificates, and so left out what that era gave up.

**Fix.** It now follows only the eras of which it has a block or a checkpoint, and says that a recovery gave up its last blocks. Nothing was deleted, so folders in that state export whole.

**A bug in the fix,** which CI showed. It overlooked a backup's last blocks, which are in its manifest. `TestABackupHasEnteredTheEraOfItsManifestsLastBlock` shows that.

**Tests.** `TestAFolderThatOnlyHeardOfARecoveryExportsWhatThatGaveUp`.

**Cost.** Such a folder's votes are read once more.

**Found by** an independent tester of upgrades (a model), on real processes.
