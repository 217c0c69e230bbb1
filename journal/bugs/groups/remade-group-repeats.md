# The manual's way to pass an event made the example settle payments twice

**How it showed.** The manual said to pass an event that nobody can open by making the group again with `--lane-offsets`. The lanes that were not listed then began at their oldest event, and `settlement work-separate` took a balance of 300 to 600, in 2 of 2 runs.

**Cause.** The step left out the other lanes. A group that is made again hands out all events from its start, which is how a replay is asked for, and the separate recipe applies whatever the ledger credits.

**Fix.** The manual gives the whole step, with which the tester's balance stayed at 300. The product did not change, so there is no new test. `remade_group_test.go` of the example shows a group that goes on where it stopped, and one that repeats.

**Found by** a tester, a model that did not write the code, on real processes.
