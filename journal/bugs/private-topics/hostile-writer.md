# A member that may write bent the rules against stalling

## How it showed

By padding its own lanes it kept them 75 s late. By flooding the others for 40 s it kept 220 of 256 lanes for minutes, and a flood during a backlog cost honest members their lanes. A member that dripped kept busy lanes long after it had stopped. Two members churned lanes with sessions that they had aged in reserve.

## The cause

Every lane that beat the usual pace had sixteen stall ages, at each member in turn, and that pace was a moving sum. Easing went back only by the clock. A flood ended the excuse for shared trouble. A flap was dated from the join.

## The fix

A member has sixteen stall ages for a few busy lanes and eight for more, and the next turns share that. It must have kept up the pace since the lane's baseline. Easing ends a minute after the load has fallen by a third. A session is dated again when it first draws a lane from another member.

## The tests

`TestMembersThatPadTheirOwnLanesCannotKeepThemLate`, `TestAMemberWinsNoLanesByFloodingTheOthersForAWhile`, `TestAFloodDuringAnUnevenBacklogCostsHonestWorkersNoLane`, `TestAMemberThatDripsInBusyLanesLosesThemAsSoonAsAnyOthers`, `TestWorkersKeptUnheardInReserveCannotChurnHonestWorkersLanes` and `TestNoFloodHasAnHonestMemberBlamed`.

## The cost

Many flooded lanes of one honest member move after eight stall ages, not sixteen. A flood that lasts still moves lanes, and a flooder keeps what easing gives it while it floods. A member that pads its lanes is not held back, so it can make them late again. It needs the vote for the fourth rules. Speed was not measured. [The design](../../decisions/lanes.md#one-measure-of-lateness) lists the attempts that failed.

## A second try at breaking it

It found that the first form of this fix [raised a bound](../groups/beside-a-flood.md), which is mended. Two cases stay open, each with a marked test.

- A limit, whose bound `TestALastingFloodMovesItsLaneAtMostOnceInEightStallAges` tests: a lane that is flooded for three minutes is taken three times. Up to the first move, this run looks to the cluster just like one in which the owner pads the lane and holds back on purpose. There the manual promises a move after sixteen stall ages, so no rule that sees only offsets can pass both.
- Another: three seeds of 200 had an honest member blamed once about half the lanes are flooded. In each, a hostile member that keeps up with the flood has set the usual pace. One honest member beside two such looks just like one slow hostile member beside two honest ones. Only the load from before the flood could tell them apart, and a hostile writer can raise the load to the same end.

## A third try

I spared a member blame if it committed over twice the load of the lane at the lower quartile. All three seeds then passed, and so did every other test of the package. But a topic whose lanes are uneven by nature looks just like a flooded one. With 40 of 64 lanes busy, a hostile member that fell behind was then never held back, and stalled 158 lanes in three minutes where it now stalls 42. The rule was not kept, and `TestAMemberThatFallsBehindWhereMostLanesAreBusyIsHeldBack` now guards against its kind. Remembering the load from before would give the same opening after every honest rise in load.

For the lasting flood, knowing who wrote does not help either, since the writer and the owner may be two hostile members. So both cases can be closed only by giving hostile owners more than the manual allows.

**Found by** the models that reviewed the third release.
