# A call that hangs stops its lane if only one member has workers

This bug is open.

**How it showed.** Two workers of one member shared a topic, and a call of one never returned. After two minutes that worker still had the lane. Nothing is lost, and the other lanes go on.

**Cause.** The rules against stalling judge members, and take a lane only in favour of another member.

**Why it is open.** No fix was built, and these were weighed on paper. If the lane were only asked back, the assignor would return it to the same worker, which then has the fewest. So execution would need to hold back single workers, with new state. It also cannot tell a hung call from a long one, or from a Kafka consumer that commits seldom or has paused a lane. In a group of one member those keep their lanes today, and they would lose them and have events repeated.

**What a member can do.** It runs every worker of such a group. It can give its handler a deadline, or restart the worker that `tallylog group describe` shows as the lane's owner.

**Test.** `TestALaneWhoseCallHangsGoesToAnotherWorkerOfItsOnlyMember`, which is expected to fail.

**Found by** a tester, a model that did not write the code, as a lead. It was reproduced in the simulator.
