# A retry of what the fourth release's gateway had stored was stored again

**Closed.** The gateway no longer reads those cursors. It refuses every id from before the sixth rules. [The decision](../../decisions/kafka-refusals.md) names the tests that replaced those below. The rest of this file is from before that.

An independent tester of clients (a model) found this on real processes.

**How it showed.** The old gateway's last answer was lost, or the vote for new rules came while it ran. Its successor stored the retries again.

**The cause.** The old gateway counted sequences in cursors, so the producer had no entry, and went on as an unknown one.

**The fix.** For an id of that release, the gateway reads those cursors and ends their sessions. It refuses a batch that one may have counted, until the producer has an entry in the lane.

**Test.** `TestARetryOfWhatTheFourthReleasesGatewayStoredIsNotStoredAgain` failed before. Both scripts pass, with an error for the retried batch.

**Cost.** Such a producer's connection lists the member's producers once. The names `kafka.NAME.N` must be kept until those producers have ended. No attempt failed.
