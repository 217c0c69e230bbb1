# Each hostile participant doubled a payment's delay

**How it showed.** Eight participants each hung on one lane. After 100 stall ages it had reached no honest worker.

**Cause.** Each stall doubles the next owner's time, so that a lane which is slow for all is finished in the end. That was made for f hostile members, but any number of participants may be hostile.

**Fix.** Under the sixth rules, voters that have had no turn with an overdue lane go before participants. After the first stall, a participant's turn doubles nothing until every member that is heard has had one. The tester's case now takes 15 stall ages. If only participants work in a group, each hostile one adds at most about four.

**Tests.** `TestHostileParticipantsDoNotMultiplyALanesDelay` fails without the fix.

**Cost.** An event that is slow for every handler is cut off once at each participant before their time grows.

**Found by** an independent tester of groups (a model), on real processes.
