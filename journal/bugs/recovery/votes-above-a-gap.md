# Votes above a gap in a slow backup hung a recovery, or crashed its broker

**How it showed.** A copy of a running broker's folder that took about 35 s had an old checkpoint and only the newest vote files. It went wrong in three ways.

- With more than f such backups, the plan looked ordinary, and the brokers never acted on it.
- With fewer, the recovery worked. Once that broker had a checkpoint among the old heights, it panicked at every start.
- The broker could not prove the blocks that it took from its checkpoint's proof. The manual's remedy for the plan's warning then removed the only checkpoint, and the cluster went on with no events.

**Cause.** All that reads the vote log takes its order for the order of heights. The records above the gap stayed in it, ahead of the lower ones that came later, and passed for the broker's latest.

**Fix.** A marked broker moves them to the file `blocks-aside` as it starts. It takes each back if it reaches that height and finds the bundles, and an export reads them too. [An earlier attempt](live-backups.md#an-attempt-that-failed) set aside blocks that a replay would have reached, and so lost events. Here those all stay.

A log with a gap and no mark keeps its records, since they bind the broker. Its replay passes over those that a recovery has given up.

**Tests.** The five in `internal/tool/salvage/gap_backup_test.go` fail without the fix. One of them then shows a broker that diverges. The tester's copies with a gap were then recovered on real processes, and outlived two restarts. One copy of that run had no gap, and stopped as [votes that are later than their bundles](live-backups.md#what-is-still-open) do.

**Cost.** A marked folder can have one more file, which earlier releases pass over. A lock above the gap no longer counts for a plan if the broker catches up to it. On a disk with no room for the file, the broker logs an error and keeps the records.

**Found by** a tester, a model that did not write the code, on real processes.
