# A slow worker kept its last lane late for ever

**How it showed.** A worker on a narrow link shed seven of its eight lanes. A minute later the last was 6.6 s late, with a stall age of 1 s, though its colleagues had room.

**Cause.** By the final state, the worker could just carry one lane and not its backlog too. Lanes are shed only while a worker says that it is behind, and the stall rules move no lane that advances within one member.

**Fix.** Under the sixth rules, a worker that has shed lanes and rested gives up one that is still a stall age late, and on which it hardly gains. With only that change, made under the fifth rules at the commit where the seed failed, the seed passes.

**Tests.** `TestASlowWorkerGivesUpItsLastLaneIfThatStaysLate` fails without the fix.

**Cost.** Such a worker may be left with no lane until its next rest is over.

**Found by** seed 5000192 of the simulator.
