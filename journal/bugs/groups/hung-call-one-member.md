# A call that hung stopped its lane if only one member had workers

**How it showed.** Two workers of one member shared a topic, and a call of one never returned. After two minutes that worker still had the lane. Nothing is lost, and the other lanes go on.

**Cause.** The rules against stalling judge members, and take a lane only in favour of another member.

**Fix.** From version 5 of the rules, a stalled lane that has had no commit for some time goes to the member's next worker in the order of their ids, and nobody is blamed. The assignor would return the lane to its owner, which then has the fewest, so it must even the counts with another lane. That needs no new state, since the lane's target is fixed only while it is moving. Each owner has it for twice as long as the last, so a lane that is stuck for all moves ever more seldom.

**A first version** passed any such lane. A worker that was stuck in all its lanes then got sound ones in exchange, which two tests of stranded workers caught. So the owner must be on time in at least half of its other lanes. A worker that is stuck as a whole now [states a speed of next to nothing](../../decisions/slow-workers.md). It then sheds all its lanes and gets none in exchange, and those with a hung call are taken as stalled.

**A Kafka consumer that hung kept all its lanes,** since the gateway states no speed for one that finishes nothing. From [the seventh rules](../../decisions/offered-stalls.md#a-group-of-one-member), such a worker loses them after two stall ages, and then rests. `TestAHungWorkerLosesItsLanesToItsColleagues` covers that.

**Cost.** Execution cannot tell a hung call from a very long one, or from a Kafka consumer that has paused a lane. In a group of one member those now lose the lane after eight stall ages, as they do in any other group. A lane that is only slow stays.

**Tests.** `TestALaneWhoseCallHangsGoesToAnotherWorkerOfItsOnlyMember` and `TestAWorkerThatHangsInAllItsLanesLosesThemToAColleague`.

**Found by** a tester, a model that did not write the code, as a lead. It was reproduced in the simulator.
