# A gap in old history hung a worker after a recovery

**How it showed.** A worker had handed some lanes over, and later the cluster was recovered from one folder with a damaged chapter of that time. The worker then handled nothing in any lane, and printed nothing, in 3 of 3 runs.

**Cause.** [An earlier fix](undone-lock-delivered.md) had a consumer compare its place in every lane that it ever had. A broker that lacks one of those places gives no answer, and the consumer asked again for ever.

**Fix.** When a try has no answer in 10 s, the places that the sources had gone two blocks past count as kept, as expired ones do. It still waits for the others, which are the only ones that a listed recovery can have replaced.

**Test.** `TestAConsumerDoesNotWaitForGoodToCompareAnOldPlaceThatTheBrokersLack` fails without the fix, beside brokers of this release and of the third.

**Cost.** Such a worker waits 10 s. The case that the earlier fix left open now also arises when the brokers cannot compare for that long.

**What is open.** A worker that was frozen at the time of the gap has its last place there, and still waits with no error, in 2 of 2 runs. It cannot tell a gap that will never be filled from one that is being filled. No fix was tried, and there is no marked test. A new worker goes on at once.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

A place at or below a cut's `proven` height needs no comparison, so a gap there holds nobody up. A place above it that gets no answer in 10 s counts as lost, and the worker says so. The test is `TestAWorkerWhoseLastEventsLieInAGapNeverWaitsForGood`, which replaces the one above. See [the signed chain](../../decisions/signed-chain.md).
