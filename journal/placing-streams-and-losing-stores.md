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

That was not enough on real machines. With ten stores a member at 1,000,000 events/s, a little past what they could take, the voters moved streams 694 times in 20 s for slowness, and
750,000 events/s were delivered. The logs show one late write emptying a store of its six streams, and a store that took some of them being emptied a second later, by then of 11 or 14.
So a slow store that still answers now loses one stream every 300 ms, and only while a write is overdue. One that is silent, full or gone still loses all at once.
In the simulated host, one sync of 500 ms now costs a store one stream of two. The price is that a bad disk with six streams keeps the last for 1.5 s longer, unless a write takes
a second and the store is dropped. The run with ten stores has not been repeated.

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

## The intake's loop as the ceiling

These runs had 63 streams, on up to 260 real machines. With 21 streams at 400,000 events/s, the voter's intake loop was 20% busy.

| Offered a second | Stores a member | Outcome | Intake's loop busy |
|---|---|---|---|
| 1,000,000 | 16 | Held, with a p99 of 100 ms | 52 to 75% |
| 1,500,000 | 16 | Barely held, with a p99 of 1.8 s | 78 to 94% |
| 2,000,000 | 16 | Fell to 1,120,000 | 45 to 71% |

I profiled seven voters in the simulated host, with 56 streams and 16 stores each. Half of the loop's time followed groups of writes: each one, at any store, walked every unordered
bundle of every stream to make the holdings. That cost rises as ordering falls behind, so it feeds on itself. Now a stream keeps its holding until it changes.
These are seconds of CPU, from two runs of each build side by side.

| Part | Before | After |
|---|---|---|
| All of the loop | 3.51 | 2.33 |
| Making holdings | 1.49 | 0.37 |
| Answering relays | 0.44 | 0.36 |
| Fitting relays to the window | 0.37 | 0.35 |
| Looking for gaps in peers' reports | 0.14 | 0.07 |

I had also suspected placing and statuses, which hardly show. These figures leave out what it costs a real loop to wake a writer for each frame. The real runs have not been repeated.

I also tried one report for all the stores that answer in one turn of the loop. That could save a busy loop up to 29% of what is left, but a simulated loop is never busy, so the gain is unmeasured.
It shifted the timing, and `TestExtractsAreMadeWhileStoresAreWipedRolledBackAndDrained` failed, with one store at up to 34 MiB where 26 are allowed. So I left it out. It is not the cause, though:
over seeds 1 to 24 that test fails in the same way 9 times with it, and 15 times without. The sizes move in steps of 8 MiB, so I suspect segments that grew during a refill.
