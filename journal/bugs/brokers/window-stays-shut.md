# The credit window could stay shut when syncs slowed down

**How it showed.** In the model, trips went from 20 to 75 ms beside one, two or three busy members. A minute later those still got only 34 to 72% of what they offered. A sweep of 17 delays and seven loads found the case.

**Cause.** Only a probe tells a slower trip from a queue. It began only at a delay past what the window allows, but one just under that leaves no room to grow, so any loss lasts. It also needed f+1 members that send.

**Fix.** A window that is used up is probed from three quarters of that delay. The probe goes by f+1 members, or by all that send. If it finds no queue, an idle member's latest delay becomes its least, up to the one that was probed, so the figure is still one that an honest member has had. Every case of the sweep then carried its whole load 15 s after the change.

**Test.** `TestAFewBusyMembersAreNotHeldBackForGoodEither` failed before. It was not tried with slowed syncs on real processes.

**Cost.** A lone sender that keeps a queue has its window halved for three trips in every 10 s, as several had already.

## The window closed while it waited for the probe

**How it showed.** A probe began a second after the rate had fallen, and took three trips. Each trip closed the window further, so appends fell to a few percent of their rate.

**Fix.** A delay that is a quarter past what the window allows, while the rate falls, is probed at once. That probe takes a trip and a quarter, since whatever is sent after it begins has only half as much ahead. It goes by the longest delay so far, which keeps a queue that is still growing from passing for distance. It ends as soon as the delay falls, so a stall is not followed by a halved window.

These are the model's rates, in percent of the load, over two seconds that end 2, 3, 4 and more seconds after trips of 20 ms became slower:

| Trips | Before | After |
|---|---|---|
| 250 ms | 58, 54, 63, 58, 167 | 89, 118 |
| 400 ms | 34, 23, 82, 189 | 81, 116 |
| 600 ms | 22, 17, 9, 133 | 16, 110 |
| 1 s | 11, 19, 21, 18, 8, 110 | 11, 14, 135 |
| 2 s | 1, 10, 10, 10, 10, 4, 4, 2, 2, 1, 137 | 1, 10, 10, 4, 4, 72, 286 |

So appends are back after about three of the new trips. Two of those cannot be saved by timing alone: the first shows the delay, and the second shows that it is no queue.

**Tests.** `TestAWindowDoesNotCloseAtAllWhenTripsBecomeSlower` failed before. `TestACapacityThatFallsSuddenlyIsNotTakenForSlowerTrips` guards the other side.

Four runs on real processes showed nothing either way. They had nine cores of a busy machine, 30,000 events/s, and a build patched to add 100 ms to each sync from 10 s on. With the quick probe, 88% and 83% of events were acknowledged in time, and without it 60% and 90%. Two of the four were behind before syncs slowed, and none carried the whole load afterwards.

**Cost.** Two long stalls in a row can now pass for slower trips, where that took a second of them. Under a lasting overload the queue then stays longer until the overload ends.

**What failed.** My first probe believed the delay whether or not senders had kept to the halved window, and two tests of floods that ignore it rightly failed. It now needs a quarter less in flight. Taking the vote log's sync time as a floor was weighed and not built, since on a saturated disk that time grows with the window.

## Two tests that had been eased

The tests' sync time had been doubled to 80 ms, and is 40 again.

`TestProducersAreToldToWaitBehindTheirOwnMembersBacklog` then failed. Results were 121 ms apart, and the word that is promised every 100 ms waited for the relay's next tick. It now has an alarm. My first fix sent it at the tick before. That was more frames, and `TwiceTheLinks` lost lanes in 2 seeds of 24, the test's among them. With neither fix it loses lanes in 1 of 24, at seed 23, so that fault is older.

`TestABacklogWaitsAtItsProducersAndMovesNone` counted the batches under way after a second, when only 13 of 160 were left, and with timely words none is. It now applies the same bounds at 0.4, 0.7 and 1 s.

**Found by** the models that measured overloads.

## On real processes the probe never came

**How it showed.** Four unchanged brokers took 45 MB a second from one member. A seccomp filter then added 35 ms to every sync. Appends fell to about 60% of the load, and stayed there for the 22 s that were left, with or without the fixes above. With 50, 100 or 150 ms more they were back within about 7 s. The model that was checking those fixes found it.

**Causes.** The model executes bundles one by one, and real brokers execute them in uneven blocks.

- The wait of 10 s for a probe began again at any one tick with little in flight, as when a block had just executed it all. In a traced run that happened every 1 to 5 s.
- A probe compared one tick's delay with another's, and those ranged from 140 to 370 ms. With only the first cause mended, two probes of three in one run took a slower trip for a queue.
- An idle member's latest delay can date from before the change, and then kept a probe's finding from counting. That was found by reading.

**Fix.** A spell of delay ends only after half a second of calm. A probe compares averages. An idle member's next delay counts as its latest does, up to the one that was probed. In three such runs the backlog was gone 9 to 14 s after syncs slowed, and with 28 ms more there was none.

**Tests.** `TestUnevenBlocksDoNotPutOffTheProbeForGood` failed before, with 57% of the load after 40 s. `TestTheWholeLoadIsCarriedAgainAfterSyncsBecomeSlower` plays slower syncs on whole simulated brokers, and passed before too.

**Cost.** A lasting delay beside uneven blocks is now probed every 10 s, as an even one was. No vote is needed.

**What failed.** A first probe after one second removed every dip in the model. But it took a growing queue for distance, and bundles then waited 13 s in `TestACapacityThatFallsSuddenlyIsNotTakenForSlowerTrips`.

**Still open.** Appends dip until the probe has come. `TestAppendsHardlyDipWhenSyncsBecomeSlower` is marked, and gets half the load through in the first 4 s. With 250 ms more, real brokers settled at 14 of 20 MB a second. That is about what one sync for each 4 MiB of bundles allows, so the window was probably not the cause.
