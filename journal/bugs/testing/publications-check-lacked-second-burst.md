# The simulator's check of publications lacked the second burst

**Found by** the full CI, in seed 182 of the simulator, once changes to delivery had shifted that seed's timing.

**How it showed.** `sound-keys` reported that a member had published 17 times in 6 s.

**Cause.** The check was wrong. From the eighth rules, a member that has revoked a certificate may publish once more for it, up to a second burst of 16, as the manual says. That member had revoked one, and the check still allowed only the first burst.

**Fix.** The check allows one more for each of the member's revocations, up to 16, and only under the eighth rules. A member with none has the old limit.

**Test.** `tallylab sim --from 182 --seeds 1`, which is among CI's 300.
