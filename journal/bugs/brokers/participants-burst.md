# A participant got a burst of 2 MiB at every relay, whatever its allowance

This is row S8 of the list of known faults.

**How it showed.** One that was allowed 128 KiB a second sent 19 MB in 10 s, by moving between relays.

**Cause.** Its rate followed its allowance, and its burst was that of a voter's guests.

**Fix.** The burst is at most a second of its allowance.

**Tests.** In `TestAParticipantWithASmallAllowanceLacksTheBurstOfAVotersGuests`, all 3,200 KiB passed within 2 s, and now 1,024 KiB do. That is still more than the 384 KiB that rate and burst add up to, probably since a relay takes what it has read ahead on debt. The run on real processes was not repeated.

**Cost.** None at the default allowance. The allowance is still for each relay, as the manual says.

**Found by** a model that tested participants on real processes.

**Still open.** Each relay keeps its own count, so a participant that moves on gets a new burst and leaves its debt behind. `TestAParticipantGainsNoAllowanceByUsingMoreRelays` is marked, and no fix was tried.
