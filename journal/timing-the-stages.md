# Timing each stage of an event's way

## The problem

When a run collapsed, the report gave one latency and each server's cores. No metric showed a pace or a window, and clients dropped
the reason for leaving a relay or source. Flow control could not be redesigned without seeing where events wait.

## Options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Timestamps that travel with events | They change the wire format, and compare clocks of different machines |
| Prometheus histograms in each part | Every client would link that library, and an observation cannot stand for many events |
| Counting bundles, blocks and frames | Slow blocks hold more events, so those means would not add up to an event's latency |
| **One set of measures on each loop, weighted by events** | Chosen |

Every part already has a loop, which gives it the time. The loop now gives it the measures too, so no part needed new wiring, and the
simulator runs the same code. A queue keeps one count and one mean time of entry. That keeps the sum of its events' waits exact, and
smooths the tail. A stage ends with something that happens to the event, so it outlives any controller. A gauge is declared beside its
controller, and is deleted with it.

The producer is the exception. An exact wait would need the clock at every `Send`, so a batch counts with its first event's wait.

I first ended `handler_wait` when the worker took events from its fetcher. Reading the runner showed that it may hold them after
that, behind `MaxBatch` and `MaxCalls`. The stage now ends at the call.

## Do the stages add up?

All runs had seven brokers and 14 relays on one machine of 32 cores, which other work kept at a load of 50 to 185.

| Run | Sum of the stages | Mean latency |
|---|---|---|
| 2,000 events/s, 14 producers, 20 workers | 59.2 ms | 60.9 ms |
| Clearing at 5,000 events/s | 770 ms | 729 ms |
| 6,000 events/s on two cores, collapsed | 10.4 s | 14.0 s |

The sum can be too high, since it takes the mean over all brokers and events wait only for the quicker ones. It is too low in a collapse.
No stage times a socket that is not read, or a lane without an owner. In the simulator, where hops take a known time, a test holds the sum to within 2%.

The first run already showed something: 35.8 ms of its 60.9 were `order_wait`, at 26 blocks a second, and agreement took 9.7 ms.
In the collapsed run no broker lied, yet consumers dropped a source 205 times because no other had confirmed its events.

## What is full

Cores used say little on a shared machine: in the collapsed run each broker used about 0.17 of one. The kernel's count of time spent
waiting for a core is direct, and was 97% there. A disk that syncs in groups is nearly always writing (84% in the second run, where `sync`
was 6% of the latency). So the report calls it full only if that stage is long too.

## Cost

`go test -bench . ./internal/measure` gave 154 ns for a stage with both clock readings, 154 ns for a loop's turn, and 35 ns for a
lane's part of a frame, with no allocation. `BenchmarkThreeCopies` in `fetch`, as the median of three alternating runs:

| Events in a frame | Before | After |
|---|---|---|
| 1 | 5.8 µs | 6.4 µs |
| 10 | 18.7 µs | 17.7 µs |
| 400 | 495 µs | 475 µs |

The last two differences are noise. In profiles of the second run, the measures together with all of the loops' clock readings,
old and new, were 0.2% of a broker's samples and 2.9% of a load process's.
