# A worker whose requests alone vanished kept its lanes

**How it showed.** Two workers of one member shared a topic. One's requests were lost on connections that stayed open, while its heartbeats and events passed. It kept its lanes and committed nothing.

**Cause.** A worker said that it was stranded only if it lacked the connections for a commit. The rules against stalling give a lane only to another member.

**Fix.** A worker also says so once no commit has had a result for the 10 s that it waits for one. The brokers judge that as before, so an outage costs no lane. Until it has a result it keeps sending commits, empty ones if need be, so that it stops saying so when its requests pass again.

**Tests.** `TestAWorkerWhoseRequestsAloneVanishLosesItsLanes` shows the bug. `TestAWorkerWhoseRequestsPassAgainInTimeKeepsItsSession` and `TestCommitsThatAnOutageLeftUnansweredCostNoLaneBesideAnIdleWorker` guard the fix.

**Cost.** Such a worker's lanes wait for 10 s and up to four timeouts. A healthy worker's session can end if the cluster executes blocks for about 15 s without any of its commits, while another worker of the group can work.

**Found by** a tester, a model that did not write the code, as a lead. It was reproduced in the simulator.
