# A cluster that was founded by the install page never started

**How it showed.** The page gives the data folder to the service's user between `setup finish` and the first start. If that came over a second later, all four brokers were marked as restored, and the cluster decided no block. No release had this bug.

**Cause.** [A fix for restores in place](unmarked-disk-fork.md) marks a log that has no anchor and whose files were changed after their contents. It was meant for an earlier release's logs, but a new log has no anchor either until its first start.

**Fix.** A log that has no records is spared that sign. It is trusted only once peers have [enrolled it](founded-again.md), which they refuse if its broker had another.

**Test.** `TestANewLogIsNotMarkedForAChangeOfOwner`.

**Cost.** None.

**An attempt that failed** spared only a log with the file `unenrolled`. Its test passed, but the tester's script did not, since that file is made at the first start.

**Found by** a tester, a model that did not write the code, on real processes.
