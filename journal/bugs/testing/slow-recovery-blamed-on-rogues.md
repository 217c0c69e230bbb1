# The lab blamed rogues for a slow recovery

**How it showed.** [The worst day at full size](../../decisions/seventh-at-full-size.md) failed with "rogues were not contained", 108 s after they had joined.

**Cause.** Outside an outage's allowance, which is its own length and 5 s, the check counts every late lane against the rogues. In the record, they had held none of the late lanes at any look after the freeze. Honest lanes were late until 13.3 s after it, while producers' backlogs drained. Rogues had held over 5% of the lanes late only until 3 s after they joined.

**Fix.** A spell of late lanes that begins in a fault and outlasts its allowance is now a problem by its own name. It fails just the runs that it failed before. The rogues' problem says when it was last seen, and how many of the late lanes they had held.

**What remains.** That run still fails both. The rogues' problem now points to a look just after the rush, when commits were late in 245 lanes of 4,096 and rogues had held none. A rush has no allowance, and none was added.

**Test.** `TestASlowRecoveryFailsTheRunAndIsNotBlamedOnRogues`.

**Found by** a model that read the run's records.
