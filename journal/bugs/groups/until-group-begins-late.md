# A group with only an end could be empty, or begin after it

**How it showed.** Retention removed 100 events during the vote on `group create --until`. The group was made, its worker got nothing, and `group wait` succeeded. A group could also be given a start after its end, and a wait for a cut before a group's start succeeded at once.

**Cause.** With no start, a group begins at what is kept when the vote ends. Nothing compared a start with a cut.

**Fix.** If the topic is still whole, `Propose` gives such a group a start of 0, so [the checks of a start](group-start-moved.md) apply, and the tester's approval is now rightly refused. A start after the end, and a wait for a cut before the start, are `ErrInvalid`.

**Tests.** `TestAGroupWithOnlyAnEndIsNotEmptiedDuringItsVote` and `TestAGroupNeitherEndsNorIsAwaitedBeforeItsStart` fail without the fixes.

**What did not work.** The first fix pinned the kept offsets of any topic. Where retention moves all the time, no vote could then pass, as an independent tester of the fix (a model) showed. But such a topic already lacks its first events, and its oldest kept ones are all that a group with no start was ever promised. So there the group begins at what is kept when the vote ends. Approvals are refused if nothing before its end is left, and under the sixth rules it then never begins. `TestAGroupWithOnlyAnEndBeginsWhileRetentionMovesUnlessNothingIsLeft` and `TestAGroupNeverBeginsIfRetentionHasPassedItsEnd` show that. The model in `reads-agree.txtar` had required an empty group where retention stood exactly at the cut, which is this bug, and now requires the refusal.

**Cost.** If a topic loses its very first events during the vote, the group must be proposed again.

**Found by** an independent tester of the operator's tools (a model), on real processes.
