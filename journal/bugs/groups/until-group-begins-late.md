# A group with only an end could be empty, or begin after it

**How it showed.** Retention removed 100 events during the vote on `group create --until`. The group was made, its worker got nothing, and `group wait` succeeded. A group could also be given a start after its end, and a wait for a cut before a group's start succeeded at once.

**Cause.** With no start, a group begins at what is kept when the vote ends. Nothing compared a start with a cut.

**Fix.** `Propose` gives such a group the offsets that are kept then, so [the checks of a start](group-start-moved.md) apply, and the tester's approval is now rightly refused. A start after the end, and a wait for a cut before the start, are `ErrInvalid`.

**Tests.** `TestAGroupWithOnlyAnEndIsNotEmptiedDuringItsVote` and `TestAGroupNeitherEndsNorIsAwaitedBeforeItsStart` fail without the fixes.

**Cost.** On a topic that is losing events all the time, such a group needs a later start, as the refusal says. A tester reported that as a regression. It stays, since the group would otherwise silently lack events that were kept when it was proposed.

**Found by** an independent tester of the operator's tools (a model), on real processes.
