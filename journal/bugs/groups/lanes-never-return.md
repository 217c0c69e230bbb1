# A worker with long calls never regained its lanes

**How it showed.** Two workers' calls took 0.8 s, and one's database stalled for 15 s. After 338 s they had 3 and 61 lanes.

**Cause.** A worker regained lanes only while nearly all its events were committed within a commit interval and a review. And it got only as many as its stated speed allowed, which on a few lanes is little more than those lanes' load.

**Fix.** Under the eighth rules a lane lags only from half the stall age, and a worker that had halted takes each step whatever speed it states.

**Tests.** `TestAWorkerWithLongCallsRegainsItsLanesAfterAStall`.

**Cost.** A worker that is up to 2.5 s late can be given lanes that another sheds.

**Found by** a tester, a model that did not write the code.
