# Workers that were catching up lost their lanes

## How it showed

After an outage, lanes whose backlogs shrank at every step were taken as stalled. So were the lanes of a slower member after a burst, and those of a dead worker's heirs.

## The cause

Catching up was judged by a lane's age. That rises between thinned marks, and all through a burst whose events are equally old. Lanes that a member had just inherited counted against its patience for its others.

## The fix

A lane is judged by its backlog since its baseline, and by how much older it has become, with an eighth allowed for thinning. A burst counts as a busy lane, by a usual load that forgets the burst at once. Lanes that a member has had for under half a stall age use none of its patience. An heir within the same member gets up to half a stall age, which comes out of the handoff deadline.

## The tests

`TestLanesThatGainOnTheirBacklogStayWithTheirOwners`, `TestAMemberThatGainsSlowlyOnALongBacklogKeepsItsLanes`, `TestHeirsOfDeadWorkersAreNotBlamedForTheirLanes`, `TestAnHeirOfTheSameMemberHasAMomentToCatchUp` and `TestAnOutageCostsNoLaneWhereHandlersDifferInSpeed`.

## The cost

A hostile heir can keep a lane as late as it came for eight stall ages, or for about four times its age while it gains on it. An honest owner that needs longer, or over eight stall ages for a burst in many lanes, still loses them to members that keep up. It needs the vote for the fourth rules. Speed was not measured. [The design](../../decisions/lanes.md#one-measure-of-lateness) lists the attempts that failed.

## A second try at breaking it

It read the rules for a way to pass as catching up while a lane ages, and found none. It ran no new case.

**Found by** the models that reviewed the third release.
