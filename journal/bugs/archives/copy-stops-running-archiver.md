# A copy stopped a running archiver for good

**How it showed.** An archive was lost and at once copied from another member's. Its archiver refused that head until it was restarted.

**Cause.** It took any other member's head for a sign that two members share the bucket.

**Fix.** It takes over such a head once that has stood unchanged for 45 s, which a living archiver's does not.

**Tests.** `TestARunningArchiverTakesOverAHeadThatCameWithACopy`.

**Cost.** The archive stands still for about a minute.

**Found by** an independent tester of the operator's tools (a model).
