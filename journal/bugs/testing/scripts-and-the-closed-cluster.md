# Eight scripts of earlier bugs expected an open cluster after a recovery

The earlier bugs' 71 scripts run on real processes, outside the project. At c1ab42f0, 63 passed. The other eight recover a cluster and then write to it, which the eighth rules [rightly refuse](../../decisions/reopening.md) until the members have voted. They pass in a copy whose only change is to vote for `cluster reopen` after `recover apply`.

They are `client-never-hears-of-recovery`, `recovery-brings-back-replaced-reading-key`, `recovery-drops-revocations-of-backup`, `recovery-leaves-no-quorum-of-admins`, `restored-copy-never-synced`, `resume-private-after-recovery`, `s3-backup-replaced-after-recovery` and `upgraded-cluster-cannot-be-recovered`.

A script of an open bug, `paused-retention-hides-filling-disk`, appends while retention is paused. It passes in a copy that founds its cluster under the seventh rules.
