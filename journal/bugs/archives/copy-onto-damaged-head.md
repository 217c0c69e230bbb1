# A copy hid the target's steps

**How it showed.** A copy from an archive that began later, onto a damaged head, hid the first 3,600 events, and every command succeeded. A copy from one that ended sooner hid the last 4,000. After a recovery, a copy replaced the only head that led to given-up steps. And steps that were copied into an archive that began later could never be read there.

**Cause.** Only its head leads to an archive's steps. A copy took a damaged head for none, did not compare where the two archives end, and no archiver looked below its first step.

**Fix.** With no sound head, a copy lists the target's steps. It refuses if some are earlier than the source's or if it cannot list, and reports later ones. It never takes a head that ends sooner, sets aside one with given-up steps, and fails if a gap cuts the copied steps off. An archiver takes in the steps that adjoin its first, which also mends archives that the bug has shortened.

The tester's script expects the copy to replace the damaged head, which is now rightly refused. With the head deleted, as the refusal says, it gets all 7,200 events.

**Tests.** `TestACopyOntoALostHeadHidesNoStep`, `TestACopyFromAnArchiveThatEndsSoonerTakesNothingAway`, `TestACopyKeepsAHeadThatHasGivenUpSteps`, `TestAnArchiverTakesBackTheStepsThatAShorterHeadHides` and `TestACopySaysIfAGapCutsItsStepsOffFromTheTargets`.

**Cost.** Buckets are now listed, which their keys already had to allow.

**Found by** an independent tester of archives (a model), and the last three cases by an independent tester of the operator's tools (a model).
