# A test applied a recovery plan that had not heard its only backup

**How it showed.** The script `backup` once recovered a cluster with no events.

**Cause.** It waited for a plan that said "must rejoin" seven times. The plan's warning has those words too, so six brokers were enough. The seventh had the backup, and was still replaying it. The plan said that this one was not heard and that events might be lost, and the script signed it.

**Fix.** The wait now counts only rows of the table. The product is unchanged.

**Found by** a run of CI.
