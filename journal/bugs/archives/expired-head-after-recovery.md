# An expired archive's head is not renewed after a recovery

This bug is open. No fix was tried, its cause is not traced, and it has no test.

**How it showed.** All of an idle topic's archived steps passed their age and were removed. The cluster was then recovered from a backup that was older than the last step. The archiver did not renew the archive's head. This was seen once. A test of the same steps in made-up time passed, and was not kept. It did not check that the steps had gone.

**Found by** an independent tester of the archives' fixes (a model), on real processes.
