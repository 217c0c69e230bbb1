# Measuring fairly

These are the choices behind the comparisons: which commit is the baseline, how another log was set up, and at what load faults are timed.

## The baseline, and what was compared with it

The baseline is `853549b`, "Baseline: carry payments end to end on seven brokers".

| Run | Result |
|---|---|
| Separate machines, 200,000/s (a commit shortly before it) | 62 / 102 ms, no violation |
| The same, 400,000/s | 255,000/s delivered |
| A quiet 32-core machine, 50,000/s for 15 s, three runs | Held the rate, at p99 5.9, 1.3 and 1.2 s. The first, on a starved host, lost lanes |
| The same for 60 s, once | Fell behind, at 43,000/s, with no violation |

I named it too early. It was meant to be the first commit that holds 50,000/s for 60 s, and I judged that from a 20 s run, since the only
machine at hand was too busy for a fair one. The first 60 s run that held was of `7a61f8c`.

### Embedded or separate relays; full or digest copies

Both are settings, so both are in main. One run each on separate machines at 150,000/s, p50 / p99 in ms:

| | Healthy | One dead and one lying broker |
|---|---|---|
| Separate relays, full copies (the defaults) | 74 / 149 | 106 / 177 |
| Separate relays, digest | 75 / 115 | 91 / 132 |
| Embedded relays only | 140 / 440 | Not run |

An embedded relay makes its broker send each byte six more times, on the link that its votes and deliveries need. It stays for small clusters.

Digest copies cut p99 by a quarter. They stay off by default, because a commit then shows only that the owner, or a broker in league with it, had
the bytes. I expected digest to rescue 400,000/s on links that were nearly full. It did not (86 / 213 against 78 / 160 a few minutes earlier): the
limit there is what a broker takes in, which digest does not change.

I ran both again after the later work on pacing, once each. Embedded relays had 57 / 104 at 200,000/s, against 44 / 71 for separate ones. At 400,000/s digest had
67 / 369, with one broker lagging, against 60 / 93 for full copies half an hour earlier; with a dead and a lying broker it had 76 / 155. Neither default changed.

## A fair JetStream

### The problem

The first driver had no TLS and no churn, and its one synced run shared a machine with other work. A comparison is worth something only if the
other side gets its best configuration.

### Choices

**Churn.** JetStream does not deal lanes out. Pinned consumers give a lane one owner, but no balance, and a dead owner keeps its pin until a
timeout. So the driver deals lanes itself, in memory, which flatters JetStream: no round trip, and a kill is known at once.

**Consumers.** A replicated durable consumer puts its deliveries through Raft. I used ordered consumers and a replicated stream of offsets
instead, written as often as Tallylog's workers then committed. That was reasoned, not measured against the durable kind.

**Lanes.** Each is a Raft group, and the number decides nearly everything. p50 / p99 in ms, one run each, on the quietest host that I had:

| Lanes | Not synced, 100,000/s | Synced, 50,000/s |
|---|---|---|
| 2 | 1,147 / 1,802 | Fell behind |
| 5 | 17 / 105 | 466 / 1,659 |
| 16 | 30 / 287 | 151 / 758 |
| 64 | Fell behind | 302 / 758 at only 20,000/s |
| 512 | 10 / 70 at only 20,000/s | 1,116 / 2,621 at only 5,000/s |

A user who wanted 512 lanes would put them as subjects in a few streams. The checker needs an offset for each lane, so I could not. Few lanes and
few workers are a strictly easier job, and those are the figures given. Kills are left out there, since one lane in five delivered again would
be the whole p99.

### What went wrong

Acknowledgements came later than deliveries, and I blamed the one lock over the driver's records. Splitting it 32 ways changed nothing that I could see.
A producer's outcomes are taken in order, so each waits for the slowest stream, which explains it as well. I kept the split, and spread the
streams' leaders evenly, since Tallylog's load also runs in several processes. The table above is from before both.

The two later sessions had busy hosts: the VM waited 30 to 180 s of CPU a run for them, against 0.5 to 11 s in the first. Unsynced at 50,000/s, the p99
was 12 ms in the first and 22, 27, 35, 119 and 251 ms in those. So I cannot show that the later changes helped, and [the table below](#beside-nats-jetstream) gives best and worst.

An earlier measurement on a Xeon, with another load and no TLS, reached 260,000/s unsynced. This driver never passed about 100,000/s. In a profile
of one server a third of the time was system calls and a fifth TLS writes, as 210 producers send about one event at a time. Publishing straight to
each stream's leader, and spreading Raft's traffic over several accounts' routes, were not tried.

## A fair CometBFT

The goal is over twice any BFT peer's throughput, and no peer had been run beside this release. I meant to use SmartBFT, which [was faster](blocks.md)
on another machine, but could not get its module. CometBFT is a weaker test of the goal than it or Fabric-X would be.

The driver drops the wait after a commit, the limits on a link's rate, the index and the mempool. Gossiping requests would send each byte twice or more,
so the proposer takes them from memory, which no real cluster could do. I then changed one setting at a time under overload, in one run of 8 s each.

| Setting | Thousands of events carried a second |
|---|---|
| *First sweep* | |
| Gossip sleeps 1, 3, 10, 30, 100 ms | 23, 25, 20, 28, 25 |
| Links are flushed after 0.1, 1, 10 ms | 29, 28, 25 |
| Blocks of 2,048, 4,096, 8,192, 16,384, 32,768 events | 20, 24, 29, 29, 33 |
| Packets of 1, 16, 64 KiB | 33, 33, 33 |
| LevelDB as it comes; with a large buffer and no compression; Pebble | 26; 33; 33 |
| *Second sweep, with blocks of 16,384* | |
| No change, first and last | 23, 32 |
| Requests of 8, 512 events, in place of 64 | 30, 26 |
| Blocks of 32,768; libp2p over QUIC; Pebble; a small heap | 30; 21; 17; 23 |
| Files in memory; the database in memory too (neither is durable) | 34; 48 |

Like runs differed by as much as most settings did, so only the size of a block clearly mattered. I did not try larger blocks. The first sweep counted
whole blocks in a fixed window, which moved its last rows in steps of 6,500, so the rate now runs from one block to another. CometBFT used about four
cores. I guessed that the proposer synced each part of a block, but it does not, and I did not find what limits it.

Tallylog's rates came from one search, on a host that was short of processors. With the full scenario it fell behind at 130,000/s and held 160,000/s.
With few clients it held 220,000/s and fell behind at 250,000/s. So [the rates that were compared](earlier-figures.md#beside-cometbft) are ones that it held, and may not be its highest.

## Measuring faults on a machine that has room for them

### The problem

The goals for faults are a few hundred milliseconds, at 50,000 events/s on one machine. My first table
of them was useless: the healthy run itself had a p99 of 921 ms. I had blamed other tests, since the
load average was over 70, but a quiet machine gave the same, with all 32 cores busy.

Profiles showed where. It was not events but clients: 510 of them, each checking signed roots and
sending small signed batches and commits, with all seven brokers checking those on the same cores. The
lab's own sending was 5% of a load process, and checking signatures 28%.

### What I tried

All at 50,000 events/s on a quiet 32-core machine, one 14 s run each, after pacing began to follow load:

| Producers, workers, relays | p50, ms | p99, ms | Blocks a second |
|---|---|---|---|
| 210, 300, 14 | 243 | 583 | 26 |
| 210, 300, embedded | 116 | 309 | 51 |
| 42, 60, 7 | 38 | 80 | 95 |
| 21, 30, embedded | 29 | 53 | 116 |
| 210, 300, embedded, every process held to 8 threads and so one load process | 2,375 | 8,355 | 75 |

I had hoped that fewer threads would save scheduling. It starved the one load process, and workers
lost 429 lanes. No promise broke in any of these.

Saturation does more than add delay. A restarted broker replays from its checkpoint, which took under 2 s
with cores to spare and up to 12 s without, so a rolling restart at 2.5 s steps took out three at once.

So [the figures below](#figures-of-an-earlier-release) are for 42 producers and 60 workers. The scenario files keep the
full shape, which is the one to run on separate machines.

### What the lab found

- A flood of requests on two cores starved the flooding member's own workers. Their releases were sent
  and never ordered, the lanes were taken at the deadline, and the client reported an orderly handoff
  though events came again. The checker's rule against repeats in an orderly handoff caught it. My first
  response was to move measured workers off flooding members, which is right for measuring honest
  members but would have hidden the bug; `floods/own-workers.toml` keeps the case.
- Floods of appends and of old reads miss their goal here, and so does the restart of all seven brokers.
  I have not profiled any of the three.
- One early run of `rolling-restart` on the saturated machine ended with no report, and I had thrown its
  standard error away. Three later runs all gave reports, so the cause is unknown.
- Another, at a load average of 135, ended with nine lanes' last acknowledged events undelivered, which
  the checker calls lost. Quorum had been away for half the run and 600,000 events were uncommitted, so
  they were probably only late, but a fixed timetable cannot tell. Two-core runs of `floods/appends` end
  the same way.
- With the client mended, `own-workers` still failed `fewest-moves`: a lane went to a worker of a member
  that had lost lanes earlier, with no join or departure. Such a member is meant to wait for its share, so
  the checker was wrong. It now allows that move, for that member alone.

## Figures of an earlier release

These were measured by the lab on one 32-core AMD EPYC machine that ran everything: 7 brokers, their
relays, the load and the attackers, on one disk. The load was 50,000 events/s of 1 KB on 512 lanes, from
42 producers to 60 workers with churn. Each figure is from one run of 14 to 24 s of an earlier release, without stores. No run broke a promise.
They have not been measured again, and [the manual](../../docs/performance.md) has the present figures.

```sh
go run ./cmd/tallylab run scenarios/faults/leader.toml \
    --set load.producers=42 --set groups.0.workers=60 --set cluster.relays=8
```

Leave out the last setting for `liars/storage` and `liars/relays`, which use embedded relays. Healthy
runs had a p99 of 60, 106 and 171 ms, rising with other tenants' use of the host, so smaller differences
than that mean nothing. With the files' own 210 producers and 300 workers this machine has no CPU to
spare: a restarted broker takes up to 12 s to vote.

### Faults

| Fault | Goal | Measured |
|---|---|---|
| Leader killed; frozen | 500 ms without acknowledgements | 119 ms; 263 ms |
| Another broker killed; frozen | 250 ms for any producer | 82 ms; 77 ms |
| A relay killed; frozen | 250 ms for any producer | 97 ms; 215 ms |
| Each broker stopped and restarted in turn | 250 ms for any producer | 84 ms |
| Three frozen brokers wake; three killed ones restart | Appends within 2 s | 34 ms; 1.1 s |
| All seven killed brokers restart | Appends within 2 s | 0.3 to 0.5 s; 1.3 s on a saturated machine |
| A broker's disk is wiped | Votes within 10 s | 1.2 s, and refilled in 4.1 s (4.3 s among two liars) |

No healthy worker lost a lane in any of these.

### Two liars

The goal is a p99 within twice the healthy run's, after the first 5 s, for every honest member and lane.

| Scenario in `liars/` | p99, ms | Worst lane's p99, ms |
|---|---|---|
| None (the best healthy run) | 60 | 68 |
| `equivocation`, `censorship`, `slow-leaders`, `replayed-requests` | 69, 67, 60, 68 | 78, 78, 67, 84 |
| `deliveries`, `stale-deliveries`, `vouchers` | 56, 60, 63 | 96, 88, 87 |
| `sessions`, `assignments` | 62, 61 | 74, 74 |
| `storage`, `relays`, `repairs` | 44, 43, 70 | 51, 50, 83 |
| `dead-and-lying` | 46 | 60 |

No honest member's p99 was more than 4 ms above the whole's. Before they were replaced, censoring leaders
raised one second's p99 to 573 ms, and slow ones held it near 200 ms for about four seconds.

### Two flooding members

The goal is that honest members keep their rate, and a p99 within twice the healthy run's.

| Scenario in `floods/` | Honest p99, ms | Broker's peak memory, GB |
|---|---|---|
| `tiny-batches`, `bad-signatures`, `requests` | 89, 56, 67 | 1.4 |
| `connections`, `pulls` | 101, 108 | 1.5 |

The other two were measured in a smaller shape, on 8 cores of a busy machine, where the healthy p99 was 157 to 187 ms.
Honest members kept their rate, and p99 was about at the goal: **some runs miss it**. Both floods use the ordinary client and relay, and [the list of costs](../../docs/costs.md) says what a more cunning one could still do.

| Scenario in `floods/` | Events/s | Honest p99 of each run, ms |
|---|---|---|
| `old-reads` | 10,000 | 174, 261, 333 |
| `appends` | 20,000 | 282, 310, 323, 369 |

### Beside NATS JetStream

Five servers of NATS 2.15.3 take the lab's load from 210 producers, over mutual TLS 1.3, with workers joining and leaving. Each lane is a
stream of five replicas. Workers read through ordered consumers, and commit to another such stream twice a second. `--sync` sets `sync_interval: always`.
The driver has [since been removed](smaller-code.md), so check out `b1603dcb` to run this.

```sh
go -C peers/jetstream run . ../../scenarios/one-machine.toml --sync \
    --set load.rate=50000 --set duration=8s --set warm_up=3s \
    --set cluster.lanes=15 --set groups.0.workers=15 --set groups.0.kill_every=0
```

| What cannot be the same | JetStream | Tallylog |
|---|---|---|
| Copies; those that an acknowledgement needs | 5, its most; 3 | 7; 5 |
| Signatures; servers that a worker hears from | None; 1 | On every batch and block; 3 |
| Who deals out lanes | The driver, at no cost, and it knows of a kill at once | The brokers |
| A lane | A Raft group, so few are much quicker | Part of one log |
| Retention during the run | None | 2 GiB |

Each row is the best number of lanes of those tried, with a worker for each and no kills. Latencies are p50 / p99 in ms, from the best of four to
six runs of 7 to 9 s on a 32-core EPYC VM that ran nothing else. Its host was often busy, so the worst p99 is given too.

| JetStream | At 50,000/s | At 100,000/s | Highest rate held |
|---|---|---|---|
| Not synced, 5 lanes | 3 / 12 (worst 251) | 17 / 105 (worst: fell behind) | 100,000/s, in 2 runs of 6; 75,000/s at 10 / 41 |
| Synced, 15 lanes | 124 / 604 (worst 1,004) | 891 / 2,437 (worst: fell behind) | 75,000/s, at 338 / 1,045 |

On the scenario's own 512 lanes and 300 workers, in one run each, it held 30,000/s unsynced at 138 / 1,055 and fell behind at 50,000/s. Synced, it
held 2,000/s at 5 / 12, and was seconds late at 5,000/s. Its unsynced peak is probably higher with fewer producers, no TLS or a quieter host.

## Figures that the manual leaves out

On one machine at 100,000 events/s, the first build with stores was run in turn with the second release. Its p50 / p99 were 90 / 159, 85 / 154 and 76 / 133 ms, against 92 / 287, 83 / 154 and 76 / 140.
A broker took 16.3 to 16.4 µs of processor time for each event, against 15.9 to 16.5. Offered 400,000 events/s for 10 s, it drained the last 6 to 8 s of its backlog at 110,000/s.

On separate machines, one loop of the voter was 92% busy when 2,000,000 events/s were offered. While a group caught up from 2.3 million events behind, acknowledgements had a p99 of 169 ms.
When the leader lost power beside two liars, one second had a p99 of 294 ms. After all servers lost power, appends resumed 0.6 s after the quorum.

The gateway used 4.0 cores at 20,000 events/s and 4.8 at 100,000, with franz-go idempotent, and no linger or compression.

## The third release beside the second

One AMD EPYC virtual machine of 32 cores ran 21 servers without stores, and 510 clients. The third release, `4f05465`, and the second, `9d8c7ae`, ran three times each, in turn.

```sh
go run ./cmd/tallylab run scenarios/clearing.toml --rate 100000 --duration 15s \
    --set setup=4s --set drain=2s --set settings.retention_bytes=512MiB
```

| `--rate` | p50 | p99 | The second release's p50 | Its p99 |
|---|---|---|---|---|
| 100,000 | 77, 74, 93 | **131, 119, 156** | 88, 77, 74 | 161, 148, 140 |
| 150,000 | 97, 88, 105 | **212, 156, 220** | 102, 95, 114 | 184, 182, 202 |
| 200,000 | 115, 111, 125 | 276, 246, 532 | 124, 115, 166 | 225, 225, 737 |

**The goal of half the second release's p99 is missed**, and the two differ by less than their runs do. [The manual](earlier-figures.md#one-machine) says why.

The first working version, `853549b`, had a p99 of 2,867, 1,761 and 1,884 at 100,000 events/s, in turn with 127, 111 and 109 for the third release.

## The third release with stores

This smaller shape has two stores for each member. The third release and `ab363bc` ran three times each, in turn. They are level when healthy, and **the third release is about 5 ms slower at p99 beside liars**.

```sh
go run ./cmd/tallylab run scenarios/clearing.toml --rate 40000 --duration 18s --set setup=4s --set drain=2s \
    --set cluster.stores=2 --set cluster.relays=7 --set load.producers=21 --set groups.0.workers=30 \
    --set settings.retention_bytes=512MiB   # or scenarios/liars/two-liars.toml
```

| Run | p50 | p99 | `ab363bc`'s p50 | Its p99 |
|---|---|---|---|---|
| Healthy | 30, 30, 30 | 55, 55, 51 | 30, 32, 31 | 50, 58, 51 |
| Two liars | 31, 31, 30 | 55, 57, 58 | 32, 31, 30 | 53, 52, 49 |

## What the fourth release's fixes cost

Build `5e634e5` and the third release ran three times each, in turn, on a machine of that kind. They ran the two commands above, the first at 100,000 events/s, each for 15 s. No run broke a promise or lost a lane. The host was busy in the third release's first two runs. **Against its quiet third run, p50 was 3 to 17 ms higher.**

| Run | p50 | p99 | The third release's p50 | Its p99 |
|---|---|---|---|---|
| Healthy | 92, 91, 84 | 155, 141, 132 | 113, 76, 75 | 404, 132, 122 |
| Two liars | 93, 88, 83 | 152, 140, 133 | 106, 88, 78 | 302, 161, 129 |
| With stores, healthy | 36, 35, 36 | 56, 57, 61 | 32, 50, 30 | 51, 79, 52 |
| With stores, two liars | 37, 36, 35 | 58, 58, 91 | 34, 36, 32 | 59, 58, 63 |

[Earlier builds](#what-the-fixes-cost-on-a-busy-host) did worse beside liars on a busy host.

## What the fixes cost on a quiet host

Build `0e6029f`, which has most of the fixes, and the third release ran three times each, in turn, by [the method above](#what-the-fourth-releases-fixes-cost). Every run kept every promise and lost no lane. **With stores, p99 rose by about 3 ms when healthy, and by 10 ms beside liars.** The healthy p99.9 with stores was 456, 192 and 527, against 100, 136 and 213. Without stores the two differ by less than their runs do.

| Run | p50 | p99 | The third release's p50 | Its p99 |
|---|---|---|---|---|
| Healthy | 92, 83, 85 | 146, 129, 132 | 91, 95, 72 | 333, 174, 114 |
| Two liars | 88, 83, 88 | 138, 133, 138 | 85, 83, 79 | 169, 154, 131 |
| With stores, healthy | 37, 35, 36 | 58, 58, 58 | 36, 35, 32 | 54, 56, 53 |
| With stores, two liars | 42, 37, 38 | 65, 60, 72 | 34, 35, 33 | 54, 58, 55 |

## What the fixes cost on a busy host

Build `0d01041` ran in the same way, while the processors waited for their host for 300 to 740 s in each round of 94 s. No run broke a promise or lost a lane. Beside liars and without stores, p99 was higher in every run, by about half. That was not traced, and a later build on a quiet host did not show it.

| Run | p50 | p99 | The third release's p50 | Its p99 |
|---|---|---|---|---|
| Healthy | 184, 202, 138 | 410, 420, 305 | behind, 136, 166 | behind, 289, 374 |
| Two liars | 195, 236, 202 | 445, 456, 507 | 100, 166, 134 | 205, 369, 312 |
| With stores, healthy | 79, 81, 67 | 131, 152, 101 | 118, 42, 59 | 246, 72, 95 |
| With stores, two liars | 66, 72, 65 | 99, 116, 100 | 48, 32, 75 | 75, 62, 125 |

## What the fixes cost at fd7cfe2

Build `fd7cfe2` and the third release ran three times each, in turn, in the same way. No run broke a promise or lost a lane. **With stores, p99 was higher in every run, by about 9 ms when healthy and 6 ms beside liars.** Without stores the two builds' runs overlap. The host was busy in the third release's first run.

| Run | p50 | p99 | The third release's p50 | Its p99 |
|---|---|---|---|---|
| Healthy | 87, 81, 81 | 155, 129, 125 | 95, 72, 74 | 353, 122, 123 |
| Two liars | 88, 88, 84 | 148, 141, 136 | 90, 81, 75 | 157, 152, 125 |
| With stores, healthy | 37, 37, 38 | 63, 60, 61 | 34, 30, 30 | 55, 50, 51 |
| With stores, two liars | 37, 36, 39 | 59, 59, 65 | 35, 32, 31 | 58, 56, 52 |

## What the fifth rules cost

Build `710f136` took turns with `d94c1eb` on one machine of 32 cores, with `clearing.toml` at 100,000 events/s for 33 s. Every promise held in all six runs. The host was busy in the first two pairs, and the builds differ by less than their runs do.

| Build | p50, ms | p99, ms | Seconds stolen | µs an event at one broker |
|---|---|---|---|---|
| `d94c1eb` | 116, 142, 96 | 384, 461, 225 | 43, 113, 11 | 17.9, 17.0, 16.9 |
| `710f136` | 118, 152, 95 | 294, 492, 169 | 68, 123, 9 | 17.4, 17.2, 17.0 |

Build `438ce47` then took turns with the first working version, `853549b`, for 25 s a run. That host stole up to a quarter of the machine, so only the second pair says much about speed.

| Build | Passed | p50, ms | p99, ms | Seconds stolen |
|---|---|---|---|---|
| `853549b` | None of three | Never, 860, 3,277 | Never, in all three | 307, 22, 53 |
| `438ce47` | All three | 102, 86, 261 | 4,260, 137, 4,301 | 205, 2, 176 |
