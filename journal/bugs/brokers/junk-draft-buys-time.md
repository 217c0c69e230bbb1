# An invalid draft bought a hostile leader seconds for every block

**How it showed.** On links of 200 Mbit, a leader filled its blocks with its own requests of 500 KB, and now and then sent an invalid draft of 8 MB. Every append waited 4 s, and nobody complained.

**Cause.** Followers [allow time for the largest recent block](large-requests-depose-leaders.md), and noted a draft's size before they checked it.

**Fix.** Only a valid draft counts. That costs an honest leader nothing.

**What is left.** Hostile members can still fill their own shares of valid blocks, under any leader. A hostile one may take about three times as long over those as an honest one would. On those links the tester still had every append wait 0.45 s, where 10 to 20 ms is usual. That is open, and `TestALeadersOwnJunkKeepsNoOtherRequestWaitingLong` is marked, in which the usual wait is 0.3 s. A rate for each member's bytes was weighed and not built. Honest commits of wide groups can need megabytes a second, which is about all that such a leader's link can send to six followers.

**Test.** `TestAnInvalidDraftBuysALeaderNoTime` fails without the fix.

**Found by** an independent tester of the core (a model), on real processes.
