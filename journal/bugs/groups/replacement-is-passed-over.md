# A dead worker's lanes went past its replacement, and moved again

**How it showed.** Seven runs of the audit broke `fewest-moves`. At rest, workers had 5, 4, 4 and 3 lanes, or 8, 4 and 4, and some lanes then moved needlessly. Nothing was lost. No release had it.

**Cause.** Under the seventh rules, a member's turn with a lane was over once the lane had slipped, at half the stall age. A dead worker's session lasts 3 s, which is longer. So its lanes could not go to its member's other workers, though those had the fewest.

A first fix spared the turn if the dead worker had committed, and the lane was under 4 s late. The audit's `readers` broke again. Its record was not kept, but in the model a silence of 5 s then gave 8, 4 and 4 too.

**Fix.** It has three parts, and the exception for silent workers is gone.

- A member that has committed in any lane that it holds keeps its turn until the lane is asked back, as under the sixth rules. The clock runs on within the member.
- A colleague may inherit a lane with no time left, and a handoff is never called off. So it has its grace to catch up in, and then loses the lane with no further wait. A member's time with a lane is 6.5 s in all, as before.
- The lane still goes to another member whenever that costs no further move, as it nearly always does in a large group, where commits are rarest.

**A second cause,** which released rules have too, showed in the new test. A member's ceiling was reckoned as if the others took their share rounded up. So five workers at three members could have 4, 4, 3, 3 and 2 lanes, and a join moved 17 of 61 lanes where 15 had to. From the seventh rules, the ceiling of a group that spreads its lanes over all its workers allows any even plan.

**Attempts that failed.** Never ending the turn let a hostile member keep a lane for good, in `TestTwoMembersCannotKeepOneLaneStill`. Ending it at a whole stall age for any member gave heirs no time, and let idle workers that flap delay an event past the stall age.

**A third cause** came with [the rule that a member gains no lane while most of its own slip](rogues-arrive-slowly.md). A replacement that joined over 2.5 s after the death had none until the dead worker's session ended, so the audit saw 4, 4, 4, 4 and 0 lanes. That rule now leaves out one unheard worker of each member. Leaving out all would let hostile ones escape it by sending few heartbeats. The test is `TestAMemberWhoseLanesSlipGainsMoreOnlyIfOneDeadWorkerHasThem`. Beside a colleague that is heard and late, or two that are dead, a newcomer still waits, as the manual says.

**What remains.** A member none of whose workers has committed in its present lanes looks just like those idle ones. If one of them dies, its lanes can still move twice.

**Tests.** `TestEveryJoinAndDepartureMovesTheFewestLanes` plays joins, departures and deaths that are noticed after 3 to 5 s, and held in 200 seeds. `TestADeadWorkersLanesMoveOnlyOnceThoughItsReplacementCameFirst` and `TestADeadWorkersLanesGoToOtherMembersIfThatCostsNoMove` are single cases. `readers` then held at seed 6, in one run.

**Found by** the check of the promises, by a model that did not write the code.
