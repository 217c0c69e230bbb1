# Verify passed a backup that a recovery had left behind

**How it showed.** An archiver never replaces a backup with blocks that a recovery gave up. `archive verify` passed it, though the cluster then had no backup of its present history.

**Cause.** It checked only the pieces.

**Fix.** It now fails with the archiver's own advice. A list that the fifth release wrote does not say how far it reaches, and still passes.

**Tests.** `TestABackupThatARecoveryHasLeftBehindFailsToVerify`.

**Found by** an independent tester of the archives' fixes (a model).
