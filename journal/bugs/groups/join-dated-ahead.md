# A worker waited for good for a join that was dated far ahead

**How it showed.** In the simulator's seeds 900760, 908648, 911116 and 911305, at `cfc89081`, no worker ever joined. In each, clocks were wrong just as the cluster began. A worker that started after all brokers had been frozen for minutes waited too, with no wrong clock.

**Cause.** A client dates a request by its estimate of the brokers' time, and no block takes one that expires over a minute later. The estimate can be far ahead: until the first block brokers tell their calendars, and it runs on while they are frozen. Since [an earlier fix](join-in-outage.md), a worker waits for its join until that has expired, which could be 400 days away.

**Fix.** No join is signed with a later date than that of a request which the client has seen executed. The brokers' time never falls, so such a date is never too far ahead. If the client has no such request, it first sends a ping, which is safe to give up.

**An option that was turned down.** The worker could give up a join whose date proves to be far ahead. But that join becomes valid when its time comes, and any broker that kept it could have it executed after the next one. The fix adds no way to give up a signed join.

**Tests.** `TestAWorkerJoinsThoughClocksWereFarAheadBeforeTheFirstBlock` and `TestAWorkerThatStartsLongAfterAllBrokersFrozeJoinsSoonAndOnce` failed before. The second also shows that no other session begins when the wrong date comes. The four seeds pass at `cfc89081` with this fix alone. The client of `TestAJoinThatWaitsOutAnOutageMakesOneSession` now has a ping executed before the outage, so that its join is still signed within it. `TestAJoinWhosePingWaitsOutAnOutageMakesOneSession` has the client with no such ping.

**Cost.** A join takes one more block, unless the client has lately had a request with a long deadline executed. A ping that is dated too far ahead delays the join by up to 10 s. No format or rule changes. Speed was not measured.

**A bug in the fix.** A worker that left in an outage, while its join waited for the ping, stopped only at that join's deadline, up to 10 s later. The ping in the tests' client hid that. A join that is unsigned and no longer wanted is now given up at its next resend, and `TestAWorkerThatLeavesWhileItsJoinsPingWaitsOutAnOutageStops` failed before.

**Found by** the simulator.
