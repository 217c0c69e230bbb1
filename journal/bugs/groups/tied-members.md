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

Up to f honest members that are overloaded or down, beside one that keeps up, now lose lanes to it, and so do four of seven beside three. It needs the vote for the fourth rules. Speed was not measured. [The design](../../decisions/lanes.md#one-measure-of-lateness) lists the attempts that failed.

## A second try at breaking it

It compared the manual's delays for two hostile members under both sets of rules. One passed a lane, or all its lanes, to the other at seven different moments, in a group of 64 lanes with a stall age of 5 s. The longest delay in a usual lane was 58 s under both. In a padded lane it was 153 s under the third rules and 87 s under the fourth, so the new figure of 20 stall ages is no rise.

**Found by** the models that reviewed the third release.
