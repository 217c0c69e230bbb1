# A silent link between stores stopped lanes for seconds

## How it showed

With each member's two stores cut off from each other, lanes paused for 3 s. With one of them frozen they paused for 1.6 s. A live read on a silent link ended only after 20 s if the bulk link beside it was busy.

## Cause

A sibling counted as heard if either link spoke. A store told its voter of a cut only after 1.6 s, and its calls then hung until the connection closed. A consumer stayed at a frozen store for 1.5 s.

## Fix

Each link is timed by itself, with an allowance for the bytes that it owes. After half a second of silence on the live link, the store tells its voter, which sets one of the two aside. That is the one which the voter has not heard either, if there is one. The other then fails its calls to it at once. Any link between stores that is silent for 2.5 s is closed. A consumer leaves a silent store after 0.9 s, and a feed tries a missing event again after 50 ms, doubling to the former 500.

## Tests

`TestOneBadStoreAtEachMemberCostsAboutASecond`, `TestALiveReadEndsSoonOnADeadLiveLinkBesideABusyBulkOne`, `TestAStoreThatIsCutOffFromItsSiblingFailsItsReadsWithinASecond` and `TestASilentLinkBetweenStoresIsClosedWithinThreeSeconds`.

The first picked its victims by number, and after other changes of timing happened to destroy every copy of some events. It now hits the store that has the producer's events at four members of five, as it did when it was written.

## Cost

A store that pauses for over half a second is set aside, and its member starts to fetch what it had. Speed was not measured.

## What did not work, and what is left

If a third store reaches both ends of a cut, none is set aside, and the two stop serving only after 1.6 s. Outside the links between stores, a middlebox that keeps a connection open and passes nothing on is still noticed only after 10 s.

## A second try at breaking it

The shorter times gave up on siblings whose bytes were arriving. That is fixed, and described with [the power loss](burst-at-stores-feeds-itself.md).

The 10 s on other channels stay, and `TestACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds` is marked for them. [An attempt at them](silent-proxy.md) was undone.

## All siblings cut at once

With two members dead and the stores of all five others cut from each other, lanes still paused for 3 s at most moments of the cut, and 4 s with real processes. The members that had lost the newest events pulled them from peers' stores. A store that had been set aside asked its own sibling first, and waited 2.5 s for it, with later pulls behind that one. The short patience held only at the other store, and a read of unknown size was allowed the time of the largest.

Once either of two stores is set aside or unlisted and their live link is silent, both now close a bulk link on which nothing has arrived for half a second. `TestCuttingAllSiblingsAtOnceCostsAboutASecond` shows it, and the pause is 0.9 s. With 12 ms of latency at every store it was 1.9 s. It needs no vote, and was not run again with real processes.

## A relay at frozen stores

The frozen case of the first test came to fail too, at 1.5 s. A voter tells a relay to move through the store that the relay is at, so a relay left a frozen one only when its own patience ran out. If fewer than f+1 members then had its bundles, none pulled them either. Under the fourth rules a relay now leaves after 0.9 s, as a consumer does. For that, brokers speak to an idle relay twice a second, not once, and `TestAnIdleRelayGetsAStatusTwiceASecond` replaces the test of the old rate. Before the vote a relay still waits 1.5 s, since earlier releases speak too seldom.

**Found by** the models that reviewed the third release.

## Later freezes cost more than the first

With two members dead, one store of each other member was frozen for 6 s, again and again. Reads waited over 2 s in 7 of 18 rounds, and once acknowledgements waited out the freeze. The tests had frozen stores only once, in a new cluster. There were three causes.

- A link doubled its patience at each silent server, and took it back only after 24 s with the next. It now does so once a server has been prompt for as long as that patience, and no longer does so while servers stay slow. See `TestEachFrozenServerIsLeftAsSoonAsTheFirst` and `TestALinkKeepsThePatienceThatItsServersNeed`.
- A member that lost a store pulled its bundles since the last checkpoint again, oldest first, so consumers waited for all of them. The newest now go first. See `TestFrozenStoresCostNoMoreLongAfterACheckpoint`.
- Half of the pulls from a member went to its frozen store, and each could wait 2 s there. A store that owes an answer and has fallen silent is now asked last. See `TestPullsPassOverAStoreThatHasFallenSilent`.

No read or acknowledgement then waited over 1.3 s, in 40 simulated rounds and 9 with real processes. It needs no vote. A consumer that is far behind now waits until the pulls have come back to its events. Events whose every copy is frozen must still wait for the thaw.

**Found by** a tester, a model that did not write the code, on real processes.

## Under load, the cut was noticed late

With real processes, five members' cuts still stopped deliveries for 2.2 s. The tests had next to no load. A live link was allowed a tick for each 256 KiB that it owed, and under load it came to owe more faster than the ticks passed.
At 25 MB/s the simulator had delivered nothing after 3 s. Arriving bytes already count as heard, so the allowance is now only for reads of a disk, and the worst event takes 1.2 s.

Where a third store reaches both ends, the two now stop serving after a second, which took that case from 1.4 to 1.1 s. A feed also retries a missing event after an eighth of the time that it has waited, which was not measured by itself.
See `TestSilentLinksBetweenSiblingsStopDeliveriesForAboutASecond`. It was not run again with real processes.

## A consumer waited for one more status

Where a third store reaches both ends of the cut, an event still took 1.7 s in about one seed of twelve, and 1.1 s in the others.

When the two stores stopped serving, a worker lost all its sources, and had new connections within 30 ms. But a source that was dropped rests for 100 ms, and the worker looked for sources again only at the next status, 750 ms later. It now also looks when the rest is over. See `TestAConsumerWhoseConnectionsAllEndTogetherWaitsForNoFurtherStatus`. That costs nothing, and was not run with real processes.

**Found by** the simulator's test of silent links.

## Still over a second

This is open. The manual gives a store's fault under a second, and these cuts still cost a little more. `TestSilentLinksBetweenSiblingsStopDeliveriesForUnderASecond` is marked.
