# A killed restore left no room for the next

**How it showed.** `archive restore` was killed, and its next run failed for want of space on a disk that fitted the backup.

**Cause.** Each run filled a folder with a random name, which no later one removed.

**Fix.** That name is now fixed, and a run empties the folder first. Its lock keeps out a second run while one is alive.

**Tests.** `TestARestoreRemovesWhatAKilledOneLeftAndSparesOneThatRuns`.

**Cost.** None. What the fifth release left as `FOLDER.partial-*` must be removed by hand.

**Found by** an independent tester of the operator's tools (a model), on real processes.
