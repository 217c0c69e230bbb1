# A hostile leader could stop all backups and retention

**How it showed.** A leader ordered everything on time, and kept its place. No backup finished, and expired history stayed on every disk: 74 MiB and growing, for a retention of 8.

**Cause.** Backups, exports and the removal of files wait for a block in which f+1 reports name one checkpoint. The leader chose each block's reports, some of them old, so that no f+1 did. Nothing made such a block due.

**Fix.** Under the sixth rules the state keeps the highest checkpoint that a block has proved. Reports that would prove a higher one are due, as bundles are, so followers replace a leader that leaves them out. The other things that a leader's choice of reports decides, which are time, disks and changes of configuration, were already due.

**Cost.** An idle cluster can decide one more block after each checkpoint.

**Test.** `TestALeaderOwesABlockThatProvesACheckpoint` fails without the fix.

**Found by** an independent tester of the core (a model), on real processes.
