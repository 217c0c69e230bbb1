# Measuring faults on a machine that has room for them

## The problem

The goals for faults are a few hundred milliseconds, at 50,000 events/s on one machine. My first table
of them was useless: the healthy run itself had a p99 of 921 ms. I had blamed colleagues' tests, since the
load average was over 70, but a quiet machine gave the same, with all 32 cores busy.

Profiles showed where. It was not events but clients: 510 of them, each checking signed roots and
sending small signed batches and commits, with all seven brokers checking those on the same cores. The
lab's own sending was 5% of a load process, and checking signatures 28%.

## What I tried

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

## What the lab found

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
