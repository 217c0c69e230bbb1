# A member that may write bent the rules against stalling

## How it showed

By padding its own lanes it kept them 75 s late. By flooding the others for 40 s it kept 220 of 256 lanes for minutes, and a flood during a backlog cost honest members their lanes. A member that dripped kept busy lanes long after it had stopped. Two members churned lanes with sessions that they had aged in reserve.

## The cause

Every lane that beat the usual pace had sixteen stall ages, at each member in turn, and that pace was a moving sum. Easing went back only by the clock. A flood ended the excuse for shared trouble. A flap was dated from the join.

## The fix

A member has sixteen stall ages for a few busy lanes and eight for more, and the next turns share that. It must have kept up the pace since the lane's baseline. Easing ends a minute after the load has fallen by a third. While more than f members are flooded, their workers' other lanes have patience too. A session is dated again when it first draws a lane from another member.

## The tests

`TestMembersThatPadTheirOwnLanesCannotKeepThemLate`, `TestAMemberWinsNoLanesByFloodingTheOthersForAWhile`, `TestAFloodDuringAnUnevenBacklogCostsHonestWorkersNoLane`, `TestAMemberThatDripsInBusyLanesLosesThemAsSoonAsAnyOthers`, `TestWorkersKeptUnheardInReserveCannotChurnHonestWorkersLanes` and `TestNoFloodHasAnHonestMemberBlamedOrTakesALaneWithinItsPatience`.

## The cost

Many flooded lanes of one honest member move after eight stall ages, not sixteen. A flood that lasts still moves lanes, and a flooder keeps what easing gives it while it floods. A member that pads its lanes is not held back, so it can make them late again. It needs the vote for the fourth rules. Speed was not measured. [The design](lanes.md#one-measure-of-lateness) lists the attempts that failed.
