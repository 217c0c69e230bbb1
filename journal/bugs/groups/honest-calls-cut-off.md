# Honest calls were cut off, and their events repeated

**How it showed.** It showed in four ways, with no fault. Calls of 0.6 s and 20 ms an event were cut off in a burst. In a group of two topics, quick calls for one gave the other a call of 10 s. A join during a burst cost the owner its lanes, and 3,796 repeats. Java's consumer lost lanes before its first commit, and its member was held back.

**Cause.** A stalled lane's owner had 1 s, while calls could take 1.8 s. Limits were kept by a lane's number alone. A member that had yet to get a lane counted as proof that the owner could have kept up. And Java takes up to 8 s to its first commit.

**Fix.** Limits are kept by topic and lane. Under the eighth rules the notice is 3.5 s, a first commit may take 9 s, and a member proves nothing in its first two stall ages. See [the decision](../../decisions/notice.md).

**Tests.** `TestALaneInABurstMovesWithoutCuttingACall`, `TestOneTopicsCallsDoNotSizeAnothers`, `TestAJoinInABurstTakesNoLaneFromTheOwner`, `TestJavasConsumersKeepTheirLanesWithItsDefaults` and `TestAMemberWithJavasConsumersRecoversFromBeingHeldBack`.

**Cost.** One hostile member can delay an event by 9.6 s, where it had 7.

**Found by** a tester, a model that did not write the code.
