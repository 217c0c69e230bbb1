# One hung worker held an event for 18 s on a quiet topic

**How it showed.** Four members' workers had just started, and one never finished a call. Its one event waited 18 s, where the manual says under 10.

**Cause.** Under [the eighth rules](../../decisions/notice.md), a member showed nothing by having no late lane until it had had a worker for two stall ages. So one member's lateness counted as shared for that long.

**Fix.** A member also counts if it was there before the oldest late event came. A join during a burst is judged as before. The event then waited 10.0 s on crowded cores.

**Test.** `TestOneMembersLatenessIsNotSharedWithWorkersThatWereThereBeforeIt` fails without the fix.

**Cost.** None.

**Found by** a model that tested those rules and wrote none of them, on real processes, before any release had it.
