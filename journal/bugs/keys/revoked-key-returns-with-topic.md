# A revoked reader's key came into use with its topic

**How it showed.** `cert revoke` succeeded for a limited reader whose topic was yet to be made, or whose participant was off its readers just then. Once the member read that topic, the revoked key opened its events from a disk.

**Cause.** The command looked for leaked keys only among the topics that it would list next. A key that it would have dropped was no reason to publish.

**Fix.** Any leaked key in force is a reason.

**Test.** The script `revoked-before-topic`.

**Cost.** None.

**Found by** an independent tester of the fixes to keys (a model), on real processes.
