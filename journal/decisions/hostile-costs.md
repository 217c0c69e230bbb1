# What a hostile member can cost

A member pays for every frame that is read from it, and its backlog waits at its own relay.

## A flood must wait outside the brokers, at its own relay

**Replaced** by [grants](flow-of-appends.md), which keep the principle that a backlog waits at its own relay.

### The problem

Two floods missed the goal of a p99 within twice the healthy one. Under `floods/appends` the honest members' p99 was 6,062, 3,031, 1,679, 757
and 747 ms, busiest first. Under `floods/old-reads` it was 675 ms.

Every run below lasted 11 s, with 64 lanes, 8 relays, 8 workers and 14 producers, pinned to 8 cores at raised priority. The rest of the machine
had a load of 100 to 170, on the same disk. Healthy p99 was 157 to 187 ms there, so these figures compare only with each other.

### Why the busiest honest member suffered

I suspected that honest producers left their relays and were throttled as guests. A trace of every dial showed the opposite: of 29 moves to
another member's relay, 28 were the *flooders'*. A producer queued behind its own member's 32 MiB hears nothing, finds that a ping gets through, blames its relay and
becomes a guest. Guests began at 256 MiB/s, and never fell below 4 MiB/s for each relay. So an honest relay had 32 MiB outstanding and a trip of
3.4 s, while its own traffic was about 5 MB/s. Brokers charge all that to the host, and the busiest member has the most relays.

### What was tried against appends

| Change | Honest p99, ms | Unchanged code, at about the same time |
|---|---|---|
| A window at each broker, and guests' connections held past a window, at 10,000/s | 737 | 461 |
| The same at 20,000/s | 553 | 809 |
| Guests' windows enforced where bundles are packed, and producers told to wait at home, at 20,000/s (chosen) | 323, 282, 310, 369 | 809, 1,495, 2,191, 3,932 |

The first attempt did not clearly help. A held connection has already read ahead, so guests overshot, and their bytes counted as honest members'
and widened the brokers' window for the flooders too: 20 MiB in flight for one of them. Once the flooders' producers went home, each had 3 to 5 MiB.
In the three traced runs of the last row, no producer moved at all. The flooders kept most of their rate: 14,500 to 19,200 events a run, against 16,100 to 23,800.

A fixed 8 MiB for each member was not built. By Little's law it would hold a member sending 200 MB/s as soon as execution took 40 ms, which
it does in health. So the window grows with the rate while there is no queue, and with what the modest members have in flight when there is.
The factor 2.75 is arithmetic, not measurement: one member with half of all traffic needs 2.4.

### Reads

Readers' allowance now halves while the intake's bundles are delayed. At 10,000/s, p99 went from 584, 625, 471 and 819 ms to 174, 261 and 333 ms.
Backlogs are spared, since a floor low enough for one machine would never let a group catch up. That was [changed later](delivery.md#catching-up-paced-by-appends-with-no-spares-from-large-reads).

### Two members that act together

| What they could do | Before | Now |
|---|---|---|
| Say whether new events are delayed, which rations readers and refills, and keeps a dead worker's lanes longer. It went by the mean of all bundles, and a relay chooses its own bundles' times | Either way, at will | It takes f+1 members, or all that send. Liars can still hide a delay while at most f honest members send, and feign one while none does |
| Join one honest relay that is 20 ms late at a broker, so that its link seems full and it does not pull what they withhold | That broker was 1 s behind | Only members that are within 150 ms as late count, so they add that much. `TwiceTheLinks` kept 102 to 106% in eight seeds, against 99 to 107. It was not tried on real links |
| Flood in time with the probe, so that their queue passes for the least delay | In the model, with honest members at 71% of capacity, it rose once, from 27 to 83 ms. The longest wait was then 430 ms, against 385 under a plain flood. At 48% it did not rise | The same |

### What must not get worse

| Run | Before | After |
|---|---|---|
| One member sends half of 35,000/s: p99, ms | 187, 233 | 233, 243 |
| 400 events/s of 100 KB: p99, ms | 132 | 169 |
| 40,000/s with every frame held 32 ms: p50, ms | 399 | 364 |
| One producer, offered 100,000/s: events/s delivered | 60,480 | 56,528 |
| A group 5 s late at 25,000/s: caught up, ms | 5,620 | 5,518 |
| 60,000/s and 90,000/s, far more than these cores could do: events/s delivered | 16,967 and 4,939 | 20,159 and 2,688 |

Several are a little worse, by about as much as two runs of one binary differ, so a small cost cannot be ruled out. In the last row both
versions ended with acknowledged events still undelivered. A member sending 200 MB/s was checked only in a unit test's model of the window,
and events of 1 MiB only in simulated time.

### What is still open

- The lab's flood uses the ordinary client and relay. One that sends to every honest relay on purpose gets 256 KiB or more at each, and a relay
  that makes most brokers pull gets past their windows. Neither was measured.
- With only two or three busy members, nothing tells a slow cluster from a flood, and under delay they share 8 MiB or little more.
- The first acknowledgement after all brokers restart came after 1.4 s at 20,000/s, with 64 MiB between checkpoints. A restart reads and executes
  again all since the last checkpoint, which is the likely cause of the 3.3 s at 50,000/s. I did not profile it, and changed nothing.

## Charge for what is read, not for what succeeds

### The problem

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

### What I chose

`fair.Valve.Handle` counts each frame as it is read, and settles at the next step or when the connection closes. Each channel kept its own allowance.

I considered a rate in the transport for every channel, and did not build it. It would have needed a new number for each channel and direction, beside the
allowances that exist. I also considered refusing the handshakes of a member in debt. The handshake has been paid for by the time its member is known.

I thought that this was enough. The simulator's first flood of forged calls showed otherwise: 175 MB in 3.8 s, against a bound of 97. Each held connection
had one frame read when the hold ended, so the average was right and the burst was as large as the member liked. A connection now looks at its hold again after
it has waited for the read budget, and a refused frame keeps its part of that budget until it has been charged.

Holding also visits every connection. With 8,192 idle ones, a second of small debts made 16 million calls of `Hold`. A hold now lasts at least 10 µs for each.

### Pulled bundles

The obvious remedy is to charge the stream's member for every pull. I did not, by this reasoning: a broker that catches up pulls minutes of honest bundles in
seconds, and would then stop reading honest relays until that debt was paid. An ordered bundle has already been charged at f+1 honest brokers, so leaving it
free lets a member get at most (2f+1)/(f+1) times its budget ordered. Only unordered pulls are charged, and none starts while the member is in debt.

### Guests

Each guest member had 4,000 small batches a second at each relay, whatever the budget, while brokers let a host spend only a quarter of the budget beyond its share.
With a budget of 4,000, two members at three relays delayed the host's own batch by 472 ms. Dividing by `max_streams` would be safe, but leaves 312 a second at
default settings, where most members run three relays and could spare 833. So brokers tell a relay how many streams its member has. That is still a fifth of the
old rate, so a member that loses all its relays sends fewer and larger batches.

### Results in snapshots

Making the appending session give up its own last result would have let idle sessions keep the whole window for ever, and made every retry of a busy one
"outcome unknown". The quietest sessions give way instead, and last results go last. While there I found that a trimmed window kept its dropped results in
memory, behind the part of the slice that remained.

### Requests

Timing a member's whole share of each operation showed one outlier. Four descriptions of a group with 4,096 lanes took 5 to 10 ms of execution a block, and every other
share took 2 ms or so at most. A description now weighs by its lanes, and that share takes 1.4 ms.

### The simulator

A bound of 256 signature checks in one step failed 6 of 300 seeds with no flood in them. The three that I traced were brokers catching up, which check up to 64 decided
blocks in one step. Those checks now do not count.

Floods run with no other fault, since each restart renews an allowance. The flood of withheld bundles did not at first catch its planted bug: sent to two honest
brokers of four, it reached at most 87% of the bound. It does once the member's own broker takes everything, so that one honest broker pays and two pull.

### Honest load

I ran the clearing scenario at 10,000 events/s with 70 producers and 30 workers, on the released code with and without these changes. The machine had a load of 80 to 110,
and two runs one after the other differed by a third, so each pair ran at the same time.

| Pair | Latency p50 / p99 before, ms | After | CPU an event before, µs | After |
|---|---|---|---|---|
| 1 | 118 / 343 | 113 / 305 | 58.5 | 59.7 |
| 2 | 102 / 410 | 111 / 394 | 58.2 | 57.2 |
| 3 | 63 / 123 | 61 / 125 | 72.9 | 75.3 |

One pair of runs of `faults/relay`, where a member's producers become guests, had a p50 / p99 of 415 / 891 ms before and 405 / 922 after, under a load of 140.
Its worst second, while a relay was frozen, went from 2.0 to 2.6 s. Full load was not measured.

## A relay waits for earlier results

### The problem

A relay answers a bundle's producers once f+1 brokers agree on its results. When a later bundle got there first, the relay took the earlier
one's results for lost, and closed its producers' connections so that they would send again. That assumed that every broker sends results in order and leaves none out.

Two liars of seven can leave out every other bundle. With the nearest honest broker they prove bundle 1 while bundle 0 has one witness. In a test with the
other honest brokers 3 ms farther away, a producer got 1 result of 100 before it was dropped. A dropped producer also blames its relay, so the liars could drive
producers from every honest relay.

### What I chose

A proven bundle now waits for those before it. The relay gives one up only when 2f+1 brokers say that they have executed it, a rule that already existed: by then
f+1 honest ones have sent its results, if they ever will. The price is up to one tick of 50 ms when results really were missed. A relay that hears from fewer than
2f+1 brokers, and has missed a result, now stalls, and its producers leave it.

The simulator had no liar that changed results for relays. With a broker that leaves them out, 11 of 12 seeds failed under the old rule, and none of 839 under the new.

### Padding

While it waited for witnesses, the relay kept each broker's whole claim. A liar's 20 padded results, or padded roots, held 20 MiB during a stall, and the window
has room for 128 of 16 MiB. It now keeps a root of bounded size and one hash. The results are taken from the claim that completes the f+1, which matches an honest one.

### Left as it is

A member's share of requests is for each block. By the measured 2 ms a share, two members could outrun execution at over 250 blocks a second. I did not reproduce that.
A budget by elapsed time would close it, but it would be a rule of validity that locks honest members out whenever elapsed time stands still.

## Looser bounds

[The manual](../../docs/costs.md#what-is-not-bounded-tightly) has those that an operator may meet. These remain too:

- Grants count bytes, and a byte of the smallest events costs over ten times as much to hash as a byte of large ones.
- A member's results, names, cursors and workers each have a bound, and their sum in a checkpoint has no tighter one.
- A relay can have each store write 1 MiB a second that its broker then turns away, and one read of such a bundle may be answered by every store.
- Workers that send few heartbeats make every broker list them in a request twice a second, at a few bytes each.
- With the help of f brokers, a member can get nearly twice its budget of signatures ordered.
- A member's joins and commits can take half of what is left in the reserve of [disks that are already full](../../docs/operations.md#a-full-disk).

## The bound on joins and pauses

Beside `max_workers` and `max_joins_per_minute`, a member may cause only about 8,000 more moves in ten minutes once three things hold. Its moves are far ahead of the topic's events. They pass an equal share of half of what the topic may always keep beside its size. And they pass an equal share of the room that no size needs, up to `retention_bytes`. Where the sizes need the room that moves take, it may cause those only while events wait for a worker.
