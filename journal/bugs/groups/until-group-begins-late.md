# A group with only an end could be empty, or begin after it

**How it showed.** Retention removed 100 events during the vote on `group create --until`. The group was made, its worker got nothing, and `group wait` succeeded. A group could also be given a start after its end, and a wait for a cut before a group's start succeeded at once.

**Cause.** With no start, a group begins at what is kept when the vote ends. Nothing compared a start with a cut.

**Fix.** `Propose` gives such a group the oldest kept offsets as its start, so [the checks of a start](group-start-moved.md) apply, and the tester's approval is now rightly refused. A start after the end, and a wait for a cut before the start, are `ErrInvalid`.

**Tests.** `TestAGroupWithOnlyAnEndIsNotEmptiedDuringItsVote`, `TestAGroupWithOnlyAnEndBeginsWhereItsApproversSawOrNotAtAll` and `TestAGroupNeitherEndsNorIsAwaitedBeforeItsStart` fail without the fixes.

**What did not work.** Where retention moves all the time, no vote on such a start can pass, as an independent tester of the fix (a model) showed. So for a while only a whole topic's start was fixed, and any other group began at what was kept when the vote ended. That broke the promise that a group begins where was approved, and a refusal loses nothing, so it was undone.

A group that has no start all the same, such as an own group, is refused if nothing before its end is left, and under the sixth rules it then never begins (`TestAGroupNeverBeginsIfRetentionHasPassedItsEnd`). The model in `reads-agree.txtar` had required an empty group where retention stood exactly at the cut, which is this bug, and now requires the refusal.

**Cost.** If retention removes any event during the vote, the group must be proposed again with a later start, as the refusal says.

**Found by** an independent tester of the operator's tools (a model), on real processes.
