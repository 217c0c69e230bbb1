# Restoring a backup that had been moved aside gave the wrong advice

**How it showed.** After its member had changed its CA, `archive restore` refused the backup, and said to have an archiver sign it again. None does that for a backup which was moved aside.

**Cause.** A retired CA's signature rightly no longer counts.

**Fix.** The message and the manual now say to give a cluster file of the backup's time, which works.

**Tests.** None, since only a message changed.

**Found by** an independent tester of upgrades (a model), on real processes.
