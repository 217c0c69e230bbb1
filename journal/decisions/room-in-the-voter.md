# Room in the voter

The intake no longer looks at every stream after each write, homes' blocks are written in place, and the index takes several blocks together. No root, format or frame changed. The window that seemed to cap appends was left alone, because the queue that it held was at the stores.

## The problem

In [the worst day's runs](spool.md#on-separate-machines), appends drained at only 490,000 to 620,000 events/s against a load of 400,000. Voters' loops reached 0.9 of a core, and one honest voter jumped to checkpoints. The goals were that a voter keeps up with two cores, and executes well over 1.5 million events/s with eight.

## The roofline

These are by arithmetic, for the shape of `worst.toml`. On this EPYC, SHA-256 takes 43 ns a block and 58 a call, a check 13.5 µs and a signature 15. A frame is taken to cost 8 µs.

| Unit | What it needs | Each | A second | Cores |
|---|---|---|---|---|
| Event | A link of its chain, its part of the batch's and the chapter's hashes, and 150 B of new memory | 0.24 µs | 400,000 | 0.10 |
| Batch | Seven hashes of 15 blocks in all | 1.05 µs | 80,000 | 0.08 |
| Bundle | Three frames | 24 µs | 3,500 | 0.08 |
| Commit | Four checks and two frames | 70 µs | 660 | 0.05 |
| Block | 5,300 hashes for the lanes' tree, 14 checks, 4 signatures and 80 frames | 1.6 ms | 100 | 0.16 |

That is half a core. Real voters of `5afbac15` on crowded hosts used 1.3 to 1.8 for the main job, and 2.1 to 2.9 in a run of this shape with two liars and a rush. Their profile was flat:

| Part | % |
|---|---|
| Execution, with its helpers | 16 |
| Collection | 11 |
| System calls | 11 |
| Finding rows for late reads and the sweep | 8 |
| The scheduler | 6 |
| Blocks for homes | 6 |
| Opening requests | 5 |
| Checkpoints | 5 |
| The index | 3 |
| Handshakes | 3 |
| The intake's passes over its streams | 3 |
| Parsing manifests | 2 |

## The benchmark

Four cores cannot run that cluster at its rate. A real voter among imitations of its peers and stores would need a second implementation of each. So `BenchmarkFullSize` plays the whole cluster on the simulated host, and takes the real time of each step of its voters, by loop. With `-voter.cores`, that time also holds a simulated core.

It has no TLS, sockets, collector or real signatures, and it counts frames and checks instead. Its 6,000 processes share one cache, so steps take about twice as long as in a real voter, and the intake's short ones longer still. Like runs differ by a tenth. It is good for finding work that grows with the shape, and for what the controllers do.

## Each change

| Change | Measured by | Before | After |
|---|---|---|---|
| After a write, the intake looks only at relays that are held, and for backlogs at most every 5 ms. It keeps its streams in a list | Its loop's ms a second, in a flood after an outage of 2 s. One run each, in which execution took 987 and 900 | 793 | 458 |
| Homes' runs and bundles' names are encoded in place | `BenchmarkBlock/rows`, µs for six homes | 740, 776, 770 | 350, 424, 405 |
| Lanes are routed to homes by merging, with no search or sort | `BenchmarkBlock/route`, µs while every lane is late | 1,085, 1,407, 1,441 | 107, 109, 105 |
| The index waits for 4 MiB of blocks, or for a reader | `Draft.Add` in a profile, ms a second for one voter. One run each | 121 | 53 |
| A snapshot is measured, and then encoded once | ms and MB allocated for 5,000 sessions, one run each on busy cores | 70, 30 | 45, 8.6 |
| | ms for 210 sessions | 2.0, 1.8, 1.5 | 1.2, 1.1, 1.7 |
| A tree's padding is not hashed | `BenchmarkNewTree`, ms | 8.5, 7.8, 8.0 | 6.4, 6.6, 6.9 |

Producers' questions about relays also share one list of streams for each block. That list was 5% of a real voter's allocations, and the change was not timed.

## Together, on real processes

**No run has shown the gain of a whole voter.** The first build still spread the lanes' tree, and sized first rows. It ran `with-stores.toml` with 4,096 lanes at 60,000 events/s, in turn with the build before, on 32 cores that other tenants kept taking.

| Build | Stolen cores | Voters' µs an event | Blocks a second | Mean wait for execution, ms | p50, ms |
|---|---|---|---|---|---|
| Before | 3.1, 8.7, 2.4 | 95, 78, 100 | 68, 31, 83 | 1.0, 3.7, 0.7 | 66, 128, 56 |
| After | 10.5, 15.8, 12.1 | 92, 72, 81 | 45, 19, 33 | 18, 35, 22 | 512, 891, 497 |

It was worse each time, and once left 868 events unacknowledged at the end. It also lost more cores each time, so the runs decide nothing. But a block waits for every piece that a stopped processor has begun, and that build spread more pieces, so I suspect the tree. On four full cores, with four voters, its voters cost more in 9 pairs of 11, by up to 73%, and stores, which had not changed, did about the same. Profiles of two of those pairs had the same totals.

A later run of `worst.toml` at full size had that build, among other changes, and collapsed with 131 cores stolen. Its voters used 2.1 to 3.0 cores. Their profiles are of another part of the day than those above, so the shares compare only roughly. Homes' blocks went from 5.8% to 2.0, the intake's work after writes from 1.5 to 0.6, and the index from 3.3 to 2.1. Snapshots stayed at 2.5 to 2.7. Handshakes took 11%, and repair's search for what chapters lack took 6.

## What did not pay

| Idea | Result |
|---|---|
| Looking at gaps once for all the reports of a block | 0.87 s of a flood's profile before, and 0.98 after. The cost is in the brokers that lag, which search the reports for each number that they lack. Taken out |
| Hashing a topic's tree of heads in pieces, side by side | With eight processors, a block of 4,000 events took 2.6 to 2.9 ms before and 2.6 to 3.4 after, in six runs each. Taken out |
| Giving each lane's first rows in a chapter the room that it needed in the last | 2 to 6% fewer bytes allocated, and no less time. Taken out |
| Cheaper hashes under the seventh rules (on paper) | All hashing is 9% of a real voter. Dropping a batch's seal or its session's running hash would save about 1% each, and cost proofs |
| A lagging voter sends no results (on paper) | Its status tells a relay that the results have been sent, and relays give up on bundles by that |

## What capped appends

I expected a controller that had closed on itself. In the run with liars and a rush, voters executed 360,000 to 440,000 events/s, and most relays' windows were full throughout. All 28 relays' trips took 140 to 250 ms, and most took 170 to 215. That is where a grant settles, since it is the stream's rate times twice the least delay and 150 ms.

So the window held a queue at the length that it is meant to, and the question was whose queue it was.

- Honest voters' loops of execution were mostly 0.3 to 0.5 busy. One reached 0.74, with two of its cores stolen.
- At 16 of the 42 stores, the cores used and stolen came to 3.2 or more of 4. Five of those were one member's six.
- Three members waited 100 to 690 ms for payloads, and relays follow the fifth of seven grants.
- Delivery carried 334,000 events/s, which was less than was appended. A wider window would only have moved the backlog.

With free processors, the same controllers drained an outage of 2 s in the benchmark at 3.2 and 3.4 million events/s. About a tenth of the backlog then took another second, which I did not trace.

## Against the goals

`BenchmarkVoter` gives execution alone, with 4,096 lanes and 800 batches a block. These changes hardly touch it.

| Events in a batch | Events a second, with eight processors | With two, on another machine |
|---|---|---|
| 5, as under a steady load | 1.4 to 1.5 million | 1.1 million |
| 40, as in a backlog | 4.4 to 5.2 million | 2.9 to 3.4 million |

So execution meets its goal in a backlog, and already did. It misses it with small batches.

With two simulated cores, at the benchmark's inflated times and with frames and signatures charged, all seven voters carried 381,000 of 400,000 events/s over one second. Blocks slowed from 104 a second to 64, and up to 37,000 events waited. That is too short and too close to show that they keep up, and it leaves out the collector and the liars.

By the shares above, these changes should take about a tenth off a real voter, which is not enough for two cores. Most of the rest follows the number of blocks, bundles, batches and commits. With six stores a member, the least gap is 9.6 ms, or 4 ms with no worker, though each block then still hashes most of the lanes' tree.
