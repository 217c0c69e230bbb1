# Where an event's time goes

The main job is a stream of single requests, so each figure is the typical event's time and that of the slowest 1%, as p50 / p99 in ms. Each column is one run at 400,000 events/s on shared virtual machines, whose packets pass through a tunnel on their own cores.

## How it is measured

The stages' means had said that events wait longest between a sync and a block, but not for whom. So each process now marks when a bundle, a block or a frame passes it (`measure.Mark`), and the lab keeps ten seconds of marks. Clocks agree to within about 1.6 ms. The report joins them, weighs each bundle by its events, and gives the time at which four, five and all seven members had got so far. Five are a quorum, and the nearest that seven come to 90%. Hosts' notes divide each machine's cores.

## The limit

An event makes nine hops: to its relay, a store, the voter and the leader; three in agreement; and on to a home and its worker. The least round trip on these machines is 2 ms, so those take 9 ms. Two syncs take 0.9 ms each. A relay needs about 1.8 ms to send seven copies of 100 KB, and checks and execution take 0.5 ms. **So the limit is about 13 ms,** with no wait for a batch or a block, and no machine ever late.

## The first table

The runs are of `164bbd83` and `c86ea23f`, before the changes that they led to. The crowded one had the full 268 machines. Its time was cut short by my mistake, so its workers left traces but no record of events, and it has no verdict and no figure from the due time. The other had the same 7 voters and 42 stores, 21 relays, and all clients on 19 machines.

| | Crowded: 138 cores stolen | Quieter: 40 stolen |
|---|---|---|
| From the due time to the handler | Not recorded | 59 / 169 |
| From the due time to the acknowledgement | 142 / 310 | 64 / 115 |
| The mean waits for a batch, and at the relay | 16 and 5 | 8 and 2 |

These count from when the bundle left its relay.

| Phase | Crowded: half | A quorum | The last | Quieter: half | A quorum | The last |
|---|---|---|---|---|---|---|
| It has reached a store | 7 / 52 | 8 / 67 | 24 / 453 | 4 / 12 | 4 / 13 | 6 / 60 |
| It is on disk | 14 / 70 | 18 / 97 | 57 / 421 | 7 / 15 | 7 / 18 | 12 / 62 |
| The voter knows that | 23 / 87 | 32 / 116 | 94 / 481 | 8 / 18 | 10 / 22 | 15 / 66 |
| Its block is proposed | 57 / 147 | 58 / 148 | 89 / 223 | 29 / 53 | 29 / 54 | 30 / 55 |
| It is decided | 70 / 163 | 71 / 164 | 107 / 255 | 35 / 60 | 36 / 61 | 37 / 66 |
| It is executed | 97 / 246 | 128 / 320 | 305 / 734 | 36 / 61 | 36 / 62 | 42 / 81 |
| A worker has three copies | | | 120 / 396 | | | 46 / 139 |

These are the mean machine's cores over the whole load, in the crowded run and then the quieter one.

| Machine | Computing | System calls | Packets and the tunnel | Stolen | Idle | A write is under way | A link is full |
|---|---|---|---|---|---|---|---|
| Voter, of 8 cores | 1.1; 0.9 | 0.4; 0.4 | 0.8; 0.9 | 2.0; 0.9 | 3.9; 4.9 | Not timed | Not timed |
| Store, of 6 | 0.7; 0.5 | 0.3; 0.3 | 1.0; 1.0 | 1.4; 0.5 | 2.5; 3.6 | 71%; 47% | 0%; 6% |
| Relay, of 3 | 0.2; 0.2 | 0.1; 0.1 | 0.4; 0.5 | 0.5; 0.2 | 1.8; 1.9 | | 9%; 2% |

So the typical event took 4.5 times the limit on the quieter machines, and no kind of machine was busy. Of its 59 ms, about 10 went on waiting for a batch and a bundle, and 16 on waiting for a block after a quorum had it. About 18 were hops, 3 the disk, and 7 the wait for the slowest of a quorum or of three copies.

## Why the last were last

| Who | Why | What followed |
|---|---|---|
| Every event, for 16 and 22 ms | **Waiting for others.** A beat's bundles took 10 to 30 ms to be synced, so reports and blocks that kept to the beat made many wait twice | [Blocks go free](free-blocks.md) at this load |
| Six members of seven, for 100 to 300 ms in spells, on the crowded machines | **One slow store or link.** A member can execute no block without all its streams. Stores that lost over 2 of their 6 cores kept a full share, since their timers were only 1 to 2 ms late. One stream's link carried 21 of its 33 MB/s for two seconds, while the same store's others were on time | [Late streams move, and such stores are cut](free-blocks.md#late-streams-and-crowded-stores) |
| Two voters, which took 26 ms to hear of a sync where others took 2 | **A slower machine.** Each lost over half of its cores, and its threads waited for one three fifths of the time | Nothing. A quorum does without two, but not beside two liars |
| Every second with a p99 over 200 ms, on the quieter machines | **More work.** One machine with 25 workers filled its link. They then added sources, which filled it further | The choice of sources |

## After free blocks and the new choice of sources

This is the main job beside two liars on the full 268 machines, with 53 cores stolen. The build was `518f7c22` with [the covering of late sources](lagging-sources.md). Every promise held. **From the due time to the handler took 42 / 67, which is 3.2 and 5.1 times the limit.** The mean event waited 6.1 ms for its batch and 1.3 at its relay.

| Since the relay | Half | A quorum | The last | Who was last |
|---|---|---|---|---|
| It has reached a store | 3 / 9 | 4 / 11 | 7 / 151 | One store, for 13% |
| It is on disk | 6 / 13 | 7 / 17 | 12 / 240 | The same, for 11% |
| The voter knows that | 8 / 17 | 9 / 24 | 30 / 312 | One voter, for 73% |
| Its block is proposed | 18 / 33 | 18 / 34 | 32 / 198 | The same, for 87% |
| It is decided | 23 / 39 | 23 / 39 | 39 / 373 | 96% |
| It is executed | 23 / 39 | 24 / 41 | 52 / 454 | 83% |
| A worker has three copies | | | 30 / 48 | |

That voter's host lost 4.2 of its 8 cores. Nobody waited for it.

| Machine | Computing | System calls | Packets and the tunnel | Stolen | Idle | A write is under way | A link is full |
|---|---|---|---|---|---|---|---|
| Voter, of 8 cores | 1.1 | 0.5 | 1.0 | 0.9 | 4.6 | Not timed | Not timed |
| Store, of 6 | 0.6 | 0.3 | 1.0 | 0.5 | 3.5 | 48% | 0% |
| Relay, of 3 | 0.2 | 0.1 | 0.4 | 0.2 | 2.0 | | 1% |
| Producers', of 4 | 0.3 | 0.1 | 0.2 | 0.3 | 3.1 | | |
| Workers', of 2 | 0.1 | 0.1 | 0.2 | 0.1 | 1.6 | | |

## The last build, on very crowded hosts

This is the first run beside two liars on [the eleventh cluster](seventh-at-full-size.md#the-eleventh-cluster-the-last-build-is-no-quicker-on-very-crowded-hosts), with `34bc3224`. The budget allowed only 99 machines, with the clients on 28, and 97 of their 485 cores were stolen. **From the due time to the handler took 133 / 748, which is 10 and 58 times the limit.** The mean event waited 10 ms for its batch and 3.5 at its relay.

| Since the relay | Half | A quorum | The last | Who was last |
|---|---|---|---|---|
| It has reached a store | 6 / 24 | 7 / 31 | 16 / 408 | One store, for 14% |
| It is on disk | 11 / 35 | 14 / 59 | 37 / 450 | The same, for 14% |
| The voter knows that | 17 / 49 | 22 / 75 | 61 / 521 | A voter that lost 3.9 of its 8 cores, for 50% |
| Its block is proposed | 36 / 96 | 37 / 98 | 53 / 254 | The same, for 66% |
| It is decided | 47 / 112 | 48 / 114 | 72 / 527 | 82% |
| It is executed | 49 / 119 | 54 / 144 | 108 / 719 | 61% |
| A worker has three copies | | | 80 / 548 | |

| Machine | Computing | System calls | Packets and the tunnel | Stolen | Idle | A write is under way | A link is full |
|---|---|---|---|---|---|---|---|
| Voter, of 8 cores | 1.1 | 0.5 | 0.8 | 1.8 | 3.8 | Not timed | Not timed |
| Store, of 6 | 0.6 | 0.3 | 1.0 | 1.3 | 2.7 | 63% | 1% |
| Relay, of 3 | 0.2 | 0.1 | 0.6 | 0.5 | 1.6 | | 4% |
| Producers', of 4 | 0.8 | 0.3 | 0.3 | 1.1 | 1.5 | | |
| Workers', of 4 | 0.5 | 0.2 | 0.7 | 0.6 | 1.9 | | |

The servers computed as much as in the run above, and lost twice as many cores or more, and every phase took about twice as long. The tail is the wait for the third copy. Two liars use up the members that a worker can do without, so with three more slow, it must wait for one of those.

## The seventh release at full size

These are single runs of `0b27131f` at 400,000 events/s on 268 crowded virtual machines: 7 voters of 8 cores, 42 stores of 6, 28 relays of 3, 20 producers' machines of 4, 170 workers' of 2, and a watcher. Times are in ms.

| Run | p50 / p99 | The limit | Against the limit | Servers' cores | Stolen cores |
|---|---|---|---|---|---|
| Steady | 76 / 124 | 33 / 47 | 2.3 and 2.6 times | 53 | 64 |
| Beside two liars, with the hostile workers' lanes | 81 / 404 | 38 / 57 | 2.1 and 7 times | 55 | 68 |

For this limit, a probe on every machine timed 200 empty round trips a second during the load. It draws the design's ten hops from those, waits for the fifth of seven and the third of four where the design does, and adds two syncs of 1.5 ms. It has no work and no batching, but it has the queues that our own traffic makes.

Each stage's mean in the steady run, by machine:

| Stage | The middle one | At 90% | The last | Events' p99, under | Why the last was last |
|---|---|---|---|---|---|
| In the producer, for the beat | 9.0 | 9.2 | 9.9 | 16 | All are alike |
| In the relay | 1.6 | 2.7 | 3.0 | 16 | Not traced |
| Check and sync | 6.4 | 11.4 | 11.7 | 64 | A slower machine: one store lost 2.7 of 6 cores |
| Until its block is proposed | 25.4 | 27.1 | 27.1 | 64 | It waits for the fifth member's sync and report, and for the leader's cue |
| Agreement | 13.0 | 17.1 | 17.1 | 32 | It waits for others. Four voters lost 2.2 to 3.5 of 8 cores, so every quorum has two of them |
| Payloads and execution | 1.6 | 6.2 | 6.2 | 64 | That store again |
| Gathering and sending | 2.7 | 6.6 | 9.5 | 64 | Not traced |
| The third copy | 4.8 | 5.9 | 21.2 | 32 | Not traced; one workers' machine |

The middle machine's time in percent, with the highest in brackets:

| Machines | Computing | In the kernel, mostly sending | Stolen | Idle | In / out, MB/s | Disk busy |
|---|---|---|---|---|---|---|
| Producers | 7 | 7 | 1 (29) | 86 | 0 / 21 | |
| Relays | 8 | 19 | 5 (46) | 67 | 15 / 101 (194) | |
| Stores | 11 | 24 | 6 (46) | 57 | 110 / 96 (144) | 27 (39) |
| Voters | 12 | 20 | 27 (45) | 38 | 23 / 11 | 12 |
| Workers | 6 | 11 | 1 (60) | 81 | 11 / 0 | |

So machines mostly wait for the slowest of a quorum, and moving packets costs twice what computing does. Delivery met its wall at about 700,000 events/s, and at 440,000 to 560,000 beside two liars.

## What stands in the way

Machines are still mostly idle, so the rest is waiting. These are the typical event's 29 ms over the limit, in the run with 53 cores stolen.

| Wait | ms | What would remove it, and its price |
|---|---|---|
| For its batch and its bundle | 8 | A shorter beat. Going from 16 ms to 8 cost about 15 µs an event |
| For a report and a block, once a quorum has it | 8 | More blocks. Going from 62 a second to 128 cost about 30 µs, mostly in frames for workers. A height takes 5 to 7 ms, so any more must overlap |
| For the fifth member's store and disk, and its voter | 5 | Nothing of ours. The quickest member has a bundle synced after about 5 ms |
| From the decision to the third copy, beyond two hops | 5 | Roots that are signed at the lock would take about 4 ms off. They need five sources, and a proof that a quorum's locks outlast a recovery |
| For timers, threads and the tunnel, at each hop | 3 | |

The p99 adds the whole of each of the first two waits, where the median adds half, and the fifth member's tail of 24 ms. So 40 ms is out of reach on these machines at any cost that we tried: with no wait for a batch or a block, it would be about 40.
