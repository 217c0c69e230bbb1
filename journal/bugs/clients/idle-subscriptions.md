# Idle subscriptions stopped all delivery

**How it showed.** Two members each opened their limit of 163,840 subscriptions at every broker, far past the lanes' ends. A feed then took longer over a block than the time between blocks.

**Cause.** A block visited every subscription of each lane that grew, and only a frame that was sent was charged for.

**Fix.** A block visits only a lane's owners, and the subscriptions that have credit and wait for an event that it brings (`broker/feed/watchers.go`). Those wait in a heap by offset. Whoever leaves the heap is sent an event and pays for it, or is parked until its member can pay. So one that is past the end, out of credit, without a session or not reading costs a block nothing. Each lane of a paid frame is now charged 256 bytes too, and a home signs no heads for a consumer whose connection is full.

**Tests.** `TestSubscriptionsThatAreSentNothingDoNotStopOthersEvents` first ran seven real brokers on four cores. With the fix, its worker handled all 1,918 events that were acknowledged in 20 s. Since that timed real processors, a test of the same name in `broker/feed` replaces it, which checks that blocks leave four kinds of idle subscription untouched.

**Cost.** Only owners earn an allowance now, so a throttled reader's reads from disk no longer grow with its lane. Speed was not measured. A block still looks once at each connection.

A second reading compared the new test with the one that it replaced. It is as strict about the cause, since it fails on any visit to an idle subscription, and covers three more kinds. It does not time a block.

**Found by** the models that reviewed the third release.
