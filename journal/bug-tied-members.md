# Two slow members kept half the lanes late without bound

## How it showed

Beside one or two honest members that kept up, two that committed a quarter of what came, or dripped through quiet lanes, were never asked for a lane.

## The cause

Lateness was excused unless most lanes or members were on time, so f members could excuse themselves by a tie. An excuse had no end.

## The fix

Trouble counts as shared only if more than f members are behind and at most f keep up, or if none keeps up. Even then a lane is excused only up to twice the age that an honest member has reached.

## The tests

`TestSlowHostileMembersLoseTheirLanesBesideAsManyHonestOnes`, `TestTwoSlowMembersBesideFewHonestOnesCannotDelayEventsWithoutBound`, the dripping case of `TestTwoMembersCannotKeepLanesStillThoughTheyAreMostOfTheGroup`, and the model in `stall_model_test.go`.

## The cost

Up to f honest members that are overloaded or down, beside one that keeps up, now lose lanes to it, and so do four of seven beside three. It needs the vote for the fourth rules. Speed was not measured. [The design](lanes.md#one-measure-of-lateness) lists the attempts that failed.
