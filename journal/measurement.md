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
was 12 ms in the first and 22, 27, 35, 119 and 251 ms in those. So I cannot show that the later changes helped, and the docs give best and worst.

An earlier measurement on a Xeon, with another load and no TLS, reached 260,000/s unsynced. This driver never passed about 100,000/s. In a profile
of one server a third of the time was system calls and a fifth TLS writes, as 210 producers send about one event at a time. Publishing straight to
each stream's leader, and spreading Raft's traffic over several accounts' routes, were not tried.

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

So the figures in the docs are for 42 producers and 60 workers, and say so. The scenario files keep the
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
