# A running reader could not learn of a split without a quorum

**How it showed.** A reader was paused during a split. With only f+1 brokers up, it then got none of the new lanes, though a fresh reader got them all.

**Cause.** It asked about splits only by ordered requests.

**Fix.** When one of those fails, which takes 5 s, it asks f+1 brokers for the topic's outline. That costs nothing while there is a quorum.

**Test.** `TestAReaderThatMissedASplitFollowsItWithoutAQuorum` fails without the fix.

**Found by** an independent tester of reads (a model).
