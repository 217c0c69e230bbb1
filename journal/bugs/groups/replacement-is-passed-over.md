# A dead worker's lanes went past its replacement, and moved again

**How it showed.** Four runs of the audit broke `fewest-moves`. At rest, workers had 5, 4, 4 and 3 lanes, and one lane then moved needlessly. Nothing was lost. No release had it.

**Cause.** Under the seventh rules, a member's turn with a lane was over once the lane had slipped, at half the stall age. A dead worker's session lasts 3 s, which is longer. So its lanes could not go to the worker that had replaced it.

**Fix.** The turn is over only once the lane is a whole stall age late, much as under the sixth rules. Its clock runs on within a member, so a hostile one gains no time.

**An attempt that failed.** Never ending the turn there let a hostile member keep a lane for good, in `TestTwoMembersCannotKeepOneLaneStill`.

**Test.** `TestADeadWorkersLanesMoveOnlyOnceThoughItsReplacementCameFirst`.

**Found by** the check of the promises, by a model that did not write the code.
