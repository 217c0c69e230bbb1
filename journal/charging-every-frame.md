# Charge for what is read, not for what succeeds

## The problem

A review had found that pulled bundles passed neither the window nor the signature budget, that guests could flood a relay, and that one member could keep
62 MiB in every snapshot. To find the rest, I listed every message with its cost, and wrote a test for each that nothing seemed to charge. These figures
are from those tests on the simulated host, before the changes.

| A member sends | It cost | Its allowance was |
|---|---|---|
| Status calls padded to 500 KiB | 976 MiB read in 2 s | 16 MiB/s |
| Forged requests, one on each connection | 98 MiB in 2 s, from 20 connections | 16 MiB/s |
| A forged bundle, with 20 sound ones behind it, ten times | 51,420 signature checks | 1,024 a second |
| Heartbeats that name two workers in turn | 975 assignments of 4,096 lanes a second | One heartbeat each |
| Subscriptions with one byte of credit | 500 MiB read from disk a second, and no event sent | 16 KiB each |
| Queries about a future height | 19,500 replies a second, as many as it sent | None |
| Padded results, to an honest relay | 488 MiB a second | None |
| Malformed frames of 1 MiB, on new agreement connections | 402 a second | 20 |

Most had one cause. A charge was made in a frame's step, and a step runs only if the frame is accepted and its connection is still open.

## What I chose

`fair.Valve.Handle` counts each frame as it is read, and settles at the next step or when the connection closes. Each channel kept its own allowance.

I considered a rate in the transport for every channel, and did not build it. It would have needed a new number for each channel and direction, beside the
allowances that exist. I also considered refusing the handshakes of a member in debt. The handshake has been paid for by the time its member is known.

I thought that this was enough. The simulator's first flood of forged calls showed otherwise: 175 MB in 3.8 s, against a bound of 97. Each held connection
had one frame read when the hold ended, so the average was right and the burst was as large as the member liked. A connection now looks at its hold again after
it has waited for the read budget, and a refused frame keeps its part of that budget until it has been charged.

Holding also visits every connection. With 8,192 idle ones, a second of small debts made 16 million calls of `Hold`. A hold now lasts at least 10 µs for each.

## Pulled bundles

The obvious remedy is to charge the stream's member for every pull. I did not, by this reasoning: a broker that catches up pulls minutes of honest bundles in
seconds, and would then stop reading honest relays until that debt was paid. An ordered bundle has already been charged at f+1 honest brokers, so leaving it
free lets a member get at most (2f+1)/(f+1) times its budget ordered. Only unordered pulls are charged, and none starts while the member is in debt.

## Guests

Each guest member had 4,000 small batches a second at each relay, whatever the budget, while brokers let a host spend only a quarter of the budget beyond its share.
With a budget of 4,000, two members at three relays delayed the host's own batch by 472 ms. Dividing by `max_streams` would be safe, but leaves 312 a second at
default settings, where most members run three relays and could spare 833. So brokers tell a relay how many streams its member has. That is still a fifth of the
old rate, so a member that loses all its relays sends fewer and larger batches.

## Results in snapshots

Making the appending session give up its own last result would have let idle sessions keep the whole window for ever, and made every retry of a busy one
"outcome unknown". The quietest sessions give way instead, and last results go last. While there I found that a trimmed window kept its dropped results in
memory, behind the part of the slice that remained.

## Requests

Timing a member's whole share of each operation showed one outlier. Four descriptions of a group with 4,096 lanes took 5 to 10 ms of execution a block, and every other
share took 2 ms or so at most. A description now weighs by its lanes, and that share takes 1.4 ms.

## The simulator

A bound of 256 signature checks in one step failed 6 of 300 seeds with no flood in them. The three that I traced were brokers catching up, which check up to 64 decided
blocks in one step. Those checks now do not count.

Floods run with no other fault, since each restart renews an allowance. The flood of withheld bundles did not at first catch its planted bug: sent to two honest
brokers of four, it reached at most 87% of the bound. It does once the member's own broker takes everything, so that one honest broker pays and two pull.

## Honest load

I ran the clearing scenario at 10,000 events/s with 70 producers and 30 workers, on the released code with and without these changes. The machine had a load of 80 to 110,
and two runs one after the other differed by a third, so each pair ran at the same time.

| Pair | Latency p50 / p99 before, ms | After | CPU an event before, µs | After |
|---|---|---|---|---|
| 1 | 118 / 343 | 113 / 305 | 58.5 | 59.7 |
| 2 | 102 / 410 | 111 / 394 | 58.2 | 57.2 |
| 3 | 63 / 123 | 61 / 125 | 72.9 | 75.3 |

One pair of runs of `faults/relay`, where a member's producers become guests, had a p50 / p99 of 415 / 891 ms before and 405 / 922 after, under a load of 140.
Its worst second, while a relay was frozen, went from 2.0 to 2.6 s. Full load was not measured.
