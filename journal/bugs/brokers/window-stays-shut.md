# The credit window could stay shut when syncs slowed down

**How it showed.** In the model, trips went from 20 to 75 ms beside one, two or three busy members. A minute later those still got only 34 to 72% of what they offered. This is row B3 of the list of known faults. A sweep of 17 delays and seven loads found the case.

**Cause.** Only a probe tells a slower trip from a queue. It began only at a delay past what the window allows, but one just under that leaves no room to grow, so any loss lasts. It also needed f+1 members that send.

**Fix.** A window that is used up is probed from three quarters of that delay. The probe goes by f+1 members, or by all that send. If it finds no queue, an idle member's latest delay becomes its least, up to the one that was probed, so the figure is still one that an honest member has had. Every case of the sweep then carried its whole load 15 s after the change.

**Test.** `TestAFewBusyMembersAreNotHeldBackForGoodEither` failed before. It was not tried with slowed syncs on real processes.

**Cost.** A lone sender that keeps a queue has its window halved for three trips in every 10 s, as several had already.

**Still open.** The window closes until the probe has ended: for about 3 s at trips of 400 ms, and over 7 s at 2 s. `TestAWindowDoesNotCloseAtAllWhenTripsBecomeSlower` is marked. Taking the vote log's sync time as a floor was weighed and not built, since on a saturated disk that time grows with the window.

## Two tests that had been eased

This is row T4. Their sync time had been doubled to 80 ms, and is 40 again.

`TestProducersAreToldToWaitBehindTheirOwnMembersBacklog` then failed. Results were 121 ms apart, and the word that is promised every 100 ms waited for the relay's next tick. It now has an alarm. My first fix sent it at the tick before. That was more frames, and `TwiceTheLinks` lost lanes in 2 seeds of 24, the test's among them. With neither fix it loses lanes in 1 of 24, at seed 23, so that fault is older.

`TestABacklogWaitsAtItsProducersAndMovesNone` counted the batches under way after a second, when only 13 of 160 were left, and with timely words none is. It now applies the same bounds at 0.4, 0.7 and 1 s.

**Found by** the models that measured overloads.
