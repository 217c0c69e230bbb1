# A dead worker's lanes went past its replacement, and moved again

**How it showed.** Six runs of the audit broke `fewest-moves`. At rest, workers had 5, 4, 4 and 3 lanes, and one lane then moved needlessly. Nothing was lost. No release had it.

**Cause.** Under the seventh rules, a member's turn with a lane was over once the lane had slipped, at half the stall age. A dead worker's session lasts 3 s, which is longer. So its lanes could not go to the worker that had replaced it.

**Fix.** When a worker that has committed falls silent, its member may keep each lane that is under four fifths of a stall age late. The clock runs on within a member, so a hostile one gains no time. A later lane still goes to another member, and can cost a second move, as one did from a whole stall age under the sixth rules.

**Attempts that failed.** Never ending the turn let a hostile member keep a lane for good, in `TestTwoMembersCannotKeepOneLaneStill`. Ending it at a whole stall age, for any cause, gave heirs lanes with no time left, and let idle workers that flap delay an event past the stall age. So did sparing the turn of every silent worker. A hostile one that commits first can still do that, within the bound for its member.

**It is not wholly fixed.** Those six runs now hold, but `readers` (seed 6) then broke the same promise. One worker left, another fell silent, and the rest had 8, 4 and 4 lanes until two moved again. That is not traced, and has no marked test.

**Test.** `TestADeadWorkersLanesMoveOnlyOnceThoughItsReplacementCameFirst`.

**Found by** the check of the promises, by a model that did not write the code.
