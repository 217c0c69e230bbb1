# Placing streams, and losing stores

A voter with stores admits manifests, and the bytes are on machines that come and go. These are the choices that followed from that. Unless a figure says otherwise,
it comes from the simulated host.

## Reports outlive stores

A report counts for 512 blocks. Three honest members can each report a bundle and then lose the store that had it, one after another, with never more than one at fault.
Two liars who kept those reports can then order a bundle that nobody holds, and execution waits for ever. So a voter that forgets a reported bundle has a `Rejoin` ordered,
under a new nonce each time. `TestReportsOfWipedStoresCannotOrderWhatNobodyHolds` plays this, and fails without the rule.

A broker that starts by trusting its log asks for one too. That costs one request, so it is done with or without stores. That test passes without this second rule,
because the request that the broker made before it trusted its log is usually still queued, and is ordered. When all start together they make no such request, and
`TestReportsFromBeforeEveryBrokerRestartedCannotOrderWhatNobodyHolds` fails without the rule.

The design had the voter read each adopted bundle to check its stream's key, since a recovery could reuse a stream's id. I built that, and removed it: stores need version 3 of the
rules, under which no id is used again. A voter's own folder under version 2 can still hold a bundle of a reused id, as it always could, if power failed between syncing the bundle and the
block that opened its stream, and a recovery then gave that block up. By reasoning, the worst that follows is one stream that stalls until it closes, since each batch is authorised by itself.

## Placing

The load of a stream is its rate plus 1 MiB a second. Without the constant, relays that open before their traffic starts would all look free, and 14 of them would fall on six stores
at random. The first rule moved a stream only if it was under two thirds of the gap between two stores. That left two heavy streams together beside two idle ones, so it is now three quarters.

I first trusted the state that a store shows, and that failed twice.

- A store whose syncs took 600 ms was dropped after a second, came back at once with nothing to write, was the least loaded, and got streams again. It was dropped again 1.5 s later.
- A store with less room than one new segment refused bundles and still showed room. So its streams were not moved for that.

So a store now rests after any failure, for a time that doubles. A rest only keeps new streams away. If it also moved streams off, a general overload would herd them all onto one store.
For the same reason, streams stay put while more stores are slow than are not. Without that rule, two slow stores of three sent all four streams to the third.

A relay dials the new store before it leaves the old. Otherwise one that cannot reach its place would lose a second in every two.

A move first closed the old connection with bundles still on it, and sent nothing until the new one was through to the voter. Now both are read until the old one is drained.
The voter decides whether the relay may carry on, since only it knows whether the old store is well. We suspected moves of the tail on real machines, and made them rarer too.
That guess was wrong: there were none after the start. The cause is in [pulling between stores](pulling-between-stores.md), which also has the wait for a late relay.

## Leaving a silent store

A link counts six silent looks, not 1.5 s on the clock, so a client that was itself paused does not leave every store at once. A fixed limit would never let a frame through that takes
longer than that to arrive, so the limit doubles.

## Two turns of a loop

Moving the group writes behind the stores' interface added two turns of the intake's loop for each group: one to start it, and one to gather its outcomes into a report. I took that to be free.
With two overloaded cores it was not. These are the MiB a second in `TestTwiceWhatBrokersCanTakeCostsThemNoneOfTheirRate`, over seeds 1 to 12.

| Build | Mean | Least |
|---|---|---|
| Before stores | 12.35 | 11.6 |
| With the two turns | 12.00 | 11.1 |
| Without them | 12.38 | 12.0 |
