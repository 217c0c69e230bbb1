# A read that waited for its cut skipped events in silence

**How it showed.** `consume --until T`, with T still to come, printed 4 of 12 events and exited with 0. The others were kept when it began, or were sent while it waited.

**Cause.** It took the oldest kept events as its start only after the wait.

**Fix.** It now notes the lanes' starts first. If retention passes them meanwhile, it reads from the archives or fails with `ErrTrimmed`. That costs one more description.

**Test.** The script `end-of-day` fails without the fix.

**Found by** an independent tester of reads (a model).
