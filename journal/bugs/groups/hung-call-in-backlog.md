# After an outage, a hung call kept its lane for minutes

**How it showed.** In the model, seven workers stopped for a minute, and six caught up in 30 s. The seventh had one call that hung, and gained slowly on its other lanes. That lane stood for up to 247 s more under the seventh rules. In the same run the sixth rules moved it after 11 s. Tests of that judge's patience in shared trouble had been kept only under the sixth rules.

**Cause.** In a backlog, [the new judge](../../decisions/offered-stalls.md) wound a lane's clock back whenever its worker gained, so that Kafka's consumers can go lane by lane. That also covered a lane that would never advance.

**Fix.** If a lane has stood for a stall age while its worker advances most of its late ones, the worker is not going lane by lane. The lane's clock then runs at an eighth of the pace. In the test it moves after 58 s, where it took 168 s.

**An attempt that failed.** Running the clock for every lane that does not gain by itself also gave 58 s. But a slow worker that went lane by lane then lost lanes after 59 to 81 s, in `TestWorkersThatGoThroughABacklogLaneByLaneKeepTheirLanes`.

**Test.** `TestACallThatHangsAfterAnOutageIsNotCoveredByItsWorkersOtherLanes`.

**What remains.** Both of these are marked as bugs.

- A hostile worker can go lane by lane on purpose. One kept a lane standing for 121 s after that outage, and the rule allows four times the backlog's age (`TestAWorkerThatGainsLaneByLaneCannotKeepTheLastStanding`).
- A flood that slows other lanes at over f members covers hostile workers for as long as it lasts. The sixth rules contained them within 30 s (`TestAFloodThatSlowsOtherMembersLanesIsNoCover`).

**Found by** a tester, a model that did not write the code.
