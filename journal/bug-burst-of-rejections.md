# A burst of rejections made an orderly handoff fail

**How it showed.** A handler rejected 8,000 events in 0.2 s, each with its own reason. The worker's leave then ran out of time with 2,624 uncommitted, and a lane that was asked back was taken at the deadline. Those events came again.

**Cause.** A commit lists 256 entries, and only neighbours with one reason share an entry. Under the fourth rules the rest waited for the commit timer, even in a released lane, and nothing bounded how many waited.

**Fix.** A lane commits as soon as it has a full commit's worth of entries, and a release that was cut for them goes on at once. The lane's calls wait while 512 entries are uncommitted, so its release takes only a few trips, however far away the brokers are.

**Test.** `TestABurstOfRejectionsHoldsUpNoHandoff`.

**Cost.** A lane's handler rejects at most 256 events with their own reasons for each trip to the cluster. The bound is for each lane, so a worker with hundreds of such lanes still has much to commit when it leaves. Speed was not measured.

**Found by** a tester, a model that did not write the code, on real processes.
