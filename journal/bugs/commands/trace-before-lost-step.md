# `trace` failed for events that were committed before a lost step

**How it showed.** After a vote of loss, `trace` exited with 1 for each sound event whose commit came before the lost step.

**Cause.** The search for a rejection goes on past that step, and ends with `ErrLost`. `trace` meant to allow for that, but its helper returned an empty entry along with the error, which passed for a rejection.

**Fix.** The helper returns no entry with an error.

**Test.** `lost-step.txtar` now has a group that commits before the step, and fails without the fix.

**Cost.** None. No attempt failed.

**Found by** an independent tester of reads (a model), on real processes.
