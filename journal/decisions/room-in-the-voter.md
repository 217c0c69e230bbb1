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

## A second pass

**Whether a voter with two cores keeps up on the worst day is still not shown.** It got about 5% cheaper, and the rest has no large part.

### What each unit costs

`BenchmarkVoter` with 4,096 lanes on one processor gives these by differences, for parsing, execution and the index. The machine was busy, so allow a fifth either way, and more for the batch.

| Unit | µs | A second | Cores |
|---|---|---|---|
| Event | 0.43 | 400,000 | 0.17 |
| Batch, with its 17 blocks of SHA-256 | About 1 | 80,000 | 0.08 |
| Block, for the lanes that it touches | About 2,000 | 48 | 0.10 |
| Checkpoint, to encode a made-up state of this shape | 16,000 | 1.6 | 0.03 |

In `BenchmarkFullSize`, whose caches are cold, batches take 37% of the voter's steps, events about 15% and checkpoints 8%.

### A real voter on two cores

A voter never sees a payload, so events of 8 bytes give it the full load on one machine. Four members had two stores each, 4,096 lanes, 5,000 producers and 400,000 events/s, with a checkpoint for about as many events as in `worst.toml`. One voter was pinned to two EPYC cores, and all else to the other 30.

| Workers | Its cores, in the build before | With these changes and a room of 16 |
|---|---|---|
| 120 | 1.20, 1.13 | 1.15, 1.10 |
| 880 | 1.41 | 1.31 |

In five of the six runs it executed as many blocks as its peers, and in the last 20 a second against 21 to 23. But the other 30 cores were overloaded. Events took seconds, healthy workers lost lanes, and there were 24 blocks a second and fewer batches than the budget allows. By arithmetic the missing blocks and batches add 0.4 core. So two such cores would be about 85% busy with no liar, and two of the separate machines' slower ones would not do.

| Part of that voter, before | % |
|---|---|
| SHA-256 | 16 to 19 |
| Collection | 12 |
| Protocol Buffers, of which the snapshot is about half | 8 |
| Allocation | 6 to 8 |
| Socket calls | 5 to 6 |
| Signatures | 3 to 7 |

### Each change of this pass

| Change | Measured by | Without | With |
|---|---|---|---|
| [Short hashes](costs-on-the-way-in.md#each-change) take one pass | µs to execute 800 batches of 5, in two sets of three pairs | 4,474, 3,826, 4,590; 3,389, 3,848, 4,297 | 3,998, 3,780, 3,511; 3,136, 3,065, 2,925 |
| The heap has room for 8 times the bytes that a collection scans, within a quarter of the memory | Collection's share of that voter at 300,000/s. The host stole 6 to 15 cores, so only shares mean anything | 11.0, 9.4, 10.2 | 9.8, 7.1, 7.3 |
| | GB for the busiest member | 3.5, 3.0, 3.2 | 4.5, 2.6, 4.3 |
| A bundle's events are summed once | Not timed. The passes were 2% of `BenchmarkFullSize` | | |

A room of 16 took collection from 12.6, 11.5 and 12.6% to 5.7, 4.2 and 8.1, but a member's memory from 3 GB to 6.4 to 7. At 400,000/s without stores it took 1.2 GB more for a broker, whose whole cost did not fall. I took 8, which is about what a broker without stores has anyway. Touching the new pages costs a voter 1 to 3% over the first ten seconds, which the shares above leave out.

Go's figure for scanned bytes also counts garbage since the last collection, so more room would have raised it, and earned more room. It is read as each collection ends.

### What is left

- A checkpoint comes every 0.6 s at this rate, and encodes every session and every lane of a group. That is 4 to 7% of the voter, beside hashing and writing it. A larger `checkpoint_bytes` divides that. Encoding that state without reflection took 11 ms and not 16, and was not kept.
- Each block costs 2 ms for its lanes, so a beat that lengthened with the number of lanes would save up to 0.05 core.
- Execution could judge one block while the last is still being hashed. That would help a voter whose eight cores are often stopped, and do nothing for one that has two.

## A third pass: the voter on a crowded host

At full size, one voter's host lost about half of its eight cores. That voter trailed by seconds through the whole of `worst.toml` and installed 28 checkpoints, so no member was spare beside the two liars. **One cause is removed, but that voter's execution is still too slow, and no run at full size has these changes.**

### Why it never caught up

In most periods it synced 400,000 events/s and executed 100,000, with its loop of execution 30 to 55% busy. Blocks waited 2 to 4 s for payloads, though hardly a pull was under way.

Parsed manifests take 92 MB a second at this load, so a voter keeps those of 2.2 s. It drops later ones, and reads them back in their turn. It asked all six stores for each, and a store's connection takes 32 such calls at once. So 32 bundles were under way in all, where 3,500 come each second. That voter's round trips to its peers took about 36 ms. If those to its stores took as long, it could read 890 a second, which is the quarter that it executed. A jump did not help, because the blocks just after the checkpoint had been dropped too.

The voter knows which store synced a bundle. It now asks that one, and the others only if that one lacks it or goes. If the store hangs, a sibling's copy is therefore found only once the call has failed. Loose bundles seldom have such a copy.

I first took `intake_pulls` of 2 for a limit that had closed. It counts the pulls under way. The cause above comes from the code and the rates, since no note counts reads.

### What the loop does

Two healthy voters were profiled with 20,000 producers. Their loops were 56% busy, but computed for only 30% of the time. The rest is waiting for pieces that others had begun, and stolen time, which the records cannot tell apart. Those others computed for another 30%.

| Part of the loop's computing | % |
|---|---|
| Its own pieces of the hashing | 36 |
| Judging batches | 23 |
| Fetching their sessions into the cache | 13 |
| Taking snapshots | 6 |
| Requests, mostly commits | 5 |
| Control state | 4 |
| Looking over sessions once a second | 3 |

The collector's assists were 0.7% of those voters. The locks that I found the loop to take in the data folder are never held during a disk call. Encoding snapshots is off the loop, and took 7% of the voter.

With 3,000 workers there is no profile. Healthy loops were 33 to 47% busy. In benchmarks on busy cores, a block in which workers change takes 8 ms, a review 4 and the group's snapshot 10.

In both shapes, about half of the crowded voter's time in execution went in blocks that took over 50 ms. Those of 300 to 700 ms came about once a second, at other heights than a healthy voter's slow ones. With 20,000 producers its other loops often stopped then too, so I suspect the collector or stopped cores.

### Each change of this pass

| Change | Measured by | Without | With |
|---|---|---|---|
| A manifest is read back from the store that has it | Bundles a simulated second from six stores 36 ms away, in `TestAVoterReadsBackFromAllItsStoresSideBySide` | 850 | 3,335 |
| | Calls for each bundle | 6 | 1 |
| Revoked sessions are sought only while a member has no place left | `BenchmarkNewSecond`, ms with 20,000 sessions | 7.7, 7.6, 7.2 | 0.49, 0.58, 0.61 |
| The loop takes the charging itself, which is the one step that cannot be split. Taken out | `BenchmarkVoter`, µs to execute 800 batches of 5, with ten threads on three busy cores | 2,215, 2,290, 2,184, 2,002, 2,298 | 2,424, 2,425, 2,164, 2,530, 2,557 |

I also suspected that spreading costs more than it gains on a crowded host. On those three cores, a block took 3,503, 3,468, 3,168 and 3,134 µs unspread, and 3,190, 2,746, 2,216 and 2,978 spread. A guest's scheduler can move work off a busy core and not off a stolen one, so this does not settle it.

### What stands in the way

- When its loop was over 90% busy, the crowded voter executed 170,000 to 330,000 events/s in `worst.toml`. No part of the loop is large enough to close that gap. Judging the next block while the last is hashed would use the time that it waits, and is not built.
- At 36 ms, 128 reads at once only just match the load, so a voter gains ground only on the blocks that it kept. More at once would need a bound in bytes.
- The long stops were not explained. [The fourth pass](#a-fourth-pass-the-long-stops) found their cause.

## A fourth pass: the long stops

**A voter that was behind executed a chapter and wrote a checkpoint in turn, and never both at once.** That is mended. Snapshots of many sessions and plans for many workers also got cheaper. No root or format changed. No run at full size has these changes, and by arithmetic the most crowded voter would still fall behind.

### How it was found

The traces have each block's height and each bundle's events. So I counted the events that the crowded voter had executed before each of its stops.

| Run | Thousands of events before a stop | The stops, in ms |
|---|---|---|
| 20,000 producers | 263, 491, 715, 938 | 573, 694, 413, 418 |
| 3,000 workers | 277, 512, 746, 984, 1,222, 1,460, 1,703, 1,928 | 167, 316, 323, 587, 181, 162, 266, 498 |

They are one checkpoint's bytes apart. Writing a checkpoint takes two steps on the loop of execution, one when its blocks are synced and one when it is on disk. Each step queued behind every waiting block. So under a backlog three checkpoints were soon unwritten, which stops execution. When one was done, execution ran to the next checkpoint in a single turn, and only then could the next write begin. A voter thus lost a quarter to two fifths of its time as soon as it was behind.

While a checkpoint is unwritten and the next block has waited 10 ms, execution now goes to the back of the loop's queue after each block. At all other times the order is as it was. My first form did so whenever two blocks came together, which gained nothing and changed the order on idle voters. The slow stores in `TestAStoreWithAThirdOfItsSpeedGetsWhatItCanCarry` were then 21% busy, where it asks for 30 and had 30.4.

I first suspected the collector, as the third pass did, since its cycles also came every second or two. But ten threads on three cores, with a heap of that shape, took 55 to 100 ms to mark it, and no block of 1,200 took over 30 ms. Nor had the host stopped its cores for so long: a process beside that voter was at most 28 ms late for 224 timers. The voter's other loops had some stops of 200 to 650 ms too, which this does not explain.

### Each change of this pass

The machine was busy, and like runs differ by up to a half. `BenchmarkCrowd` has blocks of 800 batches from sessions that take turns, on one processor.

| Change | Measured by | Without | With |
|---|---|---|---|
| Checkpoints' steps pass a backlog | Simulated seconds for 15 s of blocks and 10 s of writing, in `TestABacklogIsExecutedWhileItsCheckpointsAreWritten` | 24.7 | 15.1 |
| | Its longest stop, in ms | 481 | 0 |
| Sessions are kept in order and encoded in place, and names only when one has changed | `BenchmarkCrowd`, µs a block for encoding snapshots of 20,000 sessions, in pairs side by side | 1,464, 1,246, 1,683, 1,523 | 218, 146, 204, 277 |
| | With 4,800 sessions and 4,096 lanes | 541, 312, 409, 432 | 169, 148, 172, 184 |
| A batch's events and its session's last result are fetched into the cache with their neighbours' | `BenchmarkCrowd`, µs to execute a block of 20,000 sessions, with the way drawn for each block | 2,744, 2,851, 3,462 | 2,708, 2,790, 3,337 |
| | With 4,800 and 4,096 lanes | 3,384, 3,816, 4,608 | 3,189, 3,645, 4,438 |
| The assignor builds no heap where shares are even, and drops a full member's workers together | `BenchmarkChange`, ms with 3,000 workers | 3.2, 3.4, 2.4 | 2.3, 2.5, 2.6 |
| | `BenchmarkHandoff`, ms | 1.6, 1.6, 1.4 | 1.3, 1.4, 1.3 |
| A block that moves a lane looks up no other session | `BenchmarkChange`, ms | 2.3, 2.5, 2.6 | 2.0, 1.7, 2.1 |
| | `BenchmarkHandoff`, ms | 1.3, 1.4, 1.3 | 0.8, 0.6, 0.9 |

Encoding was 7% of a real voter with 20,000 producers. Each session now keeps about 200 bytes more. The benchmark opens and closes no session meanwhile, and after one with a name does, the next snapshot encodes all names again.

I also tried to have the processor overlap short hashes, by filling sixteen inputs and states first. A tree's node took 89 to 98 ns in place of 112, where a long input takes 79 for as many blocks. That would be about 6% of execution, for a second form of every hash, and was not built.

### What still stands in the way

- Without those stops, the crowded voter would have executed about 280,000 events/s in both runs, where it executed 165,000 and 210,000. That leaves out that the writes now compete with it. Its blocks took about 16 ms, and a healthy voter computes 4 ms for one. Whether it waits for stopped pieces or only for its own core, the records cannot tell.
- A block of the benchmark has about 22,000 blocks of SHA-256, which take 0.9 ms at the library's best. Execution takes 2.4 to 3.5 ms, and no other part is over an eighth. Less hashing needs other rules, or several streams in one core's registers.
- Checkpoints are still written one at a time, each after its own wait for the vote log and the stores. On that host one took 160 to 690 ms, and they are due every 560. Beginning that wait early would help, but it also settles which bundles count as kept, so I left it.
