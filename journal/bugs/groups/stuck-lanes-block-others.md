# Failing lanes blocked a worker's other lanes

**How it showed.** Once the handler kept failing for 32 lanes whose events were beyond their share of memory, no other such lane was handled again.

**Cause.** A worker has 32 slots for such lanes, and a lane kept its slot through every retry.

**Fix.** A lane whose call fails frees its slot. Up to 32 such lanes keep their events in a second set of slots. Any more give their events up, once what they have finished is committed, and fetch them again for the retry.

**Test.** `TestLanesThatAreStuckHoldUpNoOther`, which gained a case with 70 stuck lanes, and a check that they go on once the handler is mended.

**Cost.** A worker may hold large events for 64 lanes, where it held them for 32. Each stuck lane beyond the first 32 is fetched again for each retry, about every 2 s. Speed was not measured.

Calls that never return were [a bug of their own](slow-calls-block-others.md).

A second reading of the fix found no fault in it, and its first tests are as strict as they were. It tried no new case.

**Found by** the models that reviewed the third release.
