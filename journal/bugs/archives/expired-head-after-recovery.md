# An expired archive's head is not renewed after a recovery

This bug is open. No fix was tried, its cause is not traced, and it has no test.

**How it showed.** All of an idle topic's archived steps passed their age and were removed. The cluster was then recovered from a backup that was older than the last step. The archiver did not renew the archive's head. This was seen once.

**Found by** an independent tester of the archives' fixes (a model), on real processes.
