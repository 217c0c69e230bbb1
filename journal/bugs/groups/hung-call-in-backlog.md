# After an outage, a hung call kept its lane for minutes

**How it showed.** In the model, seven workers stopped for a minute, and six caught up in 30 s. The seventh had one call that hung, and gained slowly on its other lanes. That lane stood for up to 247 s more under the seventh rules. In the same run the sixth rules moved it after 11 s. Tests of that judge's patience in shared trouble had been kept only under the sixth rules.

**Cause.** In a backlog, [the new judge](../../decisions/offered-stalls.md) wound a lane's clock back whenever its worker gained, so that Kafka's consumers can go lane by lane. That also covered a lane that would never advance.

**Fix.** If a lane has stood for a stall age while its worker advances most of its late ones, the worker is not going lane by lane. The lane's clock then runs at an eighth of the pace. In the test it moves after 58 s, where it took 168 s.

**An attempt that failed.** Running the clock for every lane that does not gain by itself also gave 58 s. But a slow worker that went lane by lane then lost lanes after 59 to 81 s, in `TestWorkersThatGoThroughABacklogLaneByLaneKeepTheirLanes`.

**Test.** `TestACallThatHangsAfterAnOutageIsNotCoveredByItsWorkersOtherLanes`.

## Two more ways, and their fixes

**A hostile worker could go lane by lane on purpose.** One kept a lane standing for 121 s after that outage, and the rule allowed four times the backlog's age. Nothing tells it from a slow Kafka consumer, so both are now treated alike, and neither is blamed at first. Once lateness is no longer shared, a lane that only its worker's others carry has its clock run at an eighth of the pace. After four stall ages the owner is asked to hand it over for load. If it does not, the lane stalls after eight.

**A flood that slowed other lanes at over f members covered hostile workers for as long as it lasted.** Shared lateness now covers a member only while it is behind in at most twice the part of its lanes that an honest one is, or in a few.

| Case in the model | Before | After |
|---|---|---|
| The hostile worker's lane stands for (`TestAWorkerThatGainsLaneByLaneCannotKeepTheLastStanding`) | 121 s | 58 s |
| A slow, honest worker's does, and none is taken (`TestASlowWorkerHandsOverLanesThatWaitBehindItsOthersAndIsNotBlamed`) | 67 s | 33 s, with four moves for load |
| Hostile workers keep 5% of lanes late beside the flood (`TestAFloodThatSlowsOtherMembersLanesIsNoCover`) | The whole minute | 11.4 s |

**An attempt that failed.** Leaving the lanes of flooded workers out of shared lateness contained nobody, and had honest workers blamed in `TestAFloodDuringAnUnevenBacklogCostsHonestWorkersNoLane` and `TestLatenessInAThirdOfMostMembersLanesIsExcusedThoughKeysAreUneven`.

**What remains.** While an honest member is really behind, a hostile one can be twice as late, in twice the part of its lanes. If that is half of the honest one's, it is all of the hostile one's. A lane's clock still runs back for the first while after an outage of the cluster.

**Found by** a tester, a model that did not write the code.
