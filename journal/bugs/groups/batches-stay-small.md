# A worker's batches stayed at two events for good

**How it showed.** After a call was cut off at the handoff deadline, a lane's batches came to two events. They stayed so though calls ended well within the deadline again, and more events would have cost nothing.

**Cause.** [Batches grow](long-batches-never-commit.md) while a call takes little longer than the lane's quickest, and that time was never measured again. Once every call took a quarter of the deadline more than that, whatever its size, the difference was put down to the events.

**Fix.** After eight full calls that were too slow to let the limit grow, one call has a single event. The time of any such call replaces the quickest.

**What failed.** Growing whenever twice a call's time was within the deadline made batches of slow events too long, as an existing test showed.

**Test.** `TestBatchesGrowAgainThoughCallsAreNoLongerAsQuickAsTheQuickest`.

**Cost.** In a lane whose events are slow and that has had its batches shortened, one call in nine has a single event.

**Found by** a tester, a model that did not write the code, on real processes.
