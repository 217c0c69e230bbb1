# An archiver's backups stopped after new keys, or after a recovery

**How it showed.** After its member had changed its CA, or the brokers had moved, a running archiver never freshened its backup again. And after a recovery that lost blocks, it began no new backup in S3, though the old one had been moved away. Only its log said so.

**Cause.** Each run began from the keys and addresses of the process's start. And the copy in the user's cache, through which a backup goes to S3, was rightly refused after the recovery.

**Fix.** Each run begins from the present chain. A refused copy in the cache is renamed, and a new one begins.

**Tests.** The script `archive-backup-new-ca`. In S3, `archive-mends` has a copy in the cache that is refused.

**Cost.** The renamed copy stays until someone deletes it.

**Found by** an independent tester of upgrades (a model), on real processes.
