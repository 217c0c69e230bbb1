# A burst of rejections made an orderly handoff fail

**How it showed.** A handler rejected 8,000 events in 0.2 s, each with its own reason. The worker's leave then ran out of time with 2,624 uncommitted, and a lane that was asked back was taken at the deadline. Those events came again. With a bound for each lane alone, a worker that rejected in 300 lanes still left 96,000 uncommitted, and its commits kept those of its member's healthy worker in another group waiting until that lost its lanes.

**Cause.** A commit lists 256 entries, and only neighbours with one reason share an entry. Under the fourth rules the rest waited for the commit timer, even in a released lane, and nothing bounded how many waited. All of a member's requests share 128 KiB of each block, which is one to three full commits.

**Fix.** A lane commits as soon as it has a full commit's worth of entries, and a release that was cut for them goes on at once. The lane's calls wait while 512 entries are uncommitted, so its release takes only a few trips, however far away the brokers are. While a session has 1,024 entries in all, they are committed at once, and each lane that has any waits for its own commit. That commit needs no further call, and its result wakes the lane. A lane with none never waits, nor does this bound hold up one that is wanted back. In the tester's cases with 300 lanes, a leave then took under a second, and the other group kept its lanes.

**Test.** `TestABurstOfRejectionsHoldsUpNoHandoff` and `TestRejectionsInManyLanesHoldUpNoHandoff`.

**Cost.** With 1,500 lanes and one shared reason, a tester's backlog took 45 s, where it had taken 7 to 14 s. A lane's handler rejects at most 256 events with their own reasons for each trip to the cluster. A whole worker rejects about 1,024 for each trip: with 300 lanes and 20 ms each way, 51,000 were committed in 25 s, where 164,000 had been by the end of the failed leave. Each lane may pass the bounds by what one call rejects. A `Holder` makes no calls, so its user's rejections are hurried but not bounded.

**Found by** a tester, a model that did not write the code, on real processes.
