# Deliveries are paced by frames, not by bytes

## The problem

The hardware probe showed that sending decides p99. With three full copies from seven brokers, sent to all workers in
the same instant, the added p99 was 16 ms to 2.1 s at a 5 ms tick, 9 to 40 ms at 10 ms, and 16 to 172 ms at 20 ms. So
too short a tick is worse than too long a one, and bursts hurt. An idle cluster should pay for no tick at all.

## Options

My first plan was a tick that follows bytes sent. I dropped it on paper: the costs are for each frame (a packet, and a
signature check at the consumer). At an eighth of full load nearly every event would still travel in its own frame, so a
rule by bytes would shorten the tick just where that multiplies signature checks. The rule counts busy consumers
instead, and aims at 16,000 frames a second from a broker.

Measured on the simulated host, with one feed, a block every 1.5 to 3.5 ms, and one event for each consumer in each
block. The simulator charges nothing for CPU or bandwidth, so these show the rule's shape, not real latency.

| Consumers | Tick | Frames a second | Wait, p50 / p99 | Most frames in one ms |
|---|---|---|---|---|
| 8 | fixed 5 ms | 1,605 | 2.9 / 5.4 ms | 3 |
| 8 | fixed 10 ms | 802 | 5.4 / 10.3 ms | 2 |
| 8 | following (1 ms) | 3,168 | 0.5 / 1.5 ms | 8 |
| 130 | fixed 5 ms | 26,059 | 2.9 / 5.4 ms | 32 |
| 130 | fixed 10 ms | 13,030 | 5.4 / 10.3 ms | 18 |
| 130 | following (8 ms) | 16,297 | 4.4 / 8.3 ms | 22 |
| 130 | following, all in the same instant | 16,360 | 4.4 / 8.4 ms | 130 |

Following the load gives a small group about a quarter to a seventh of the wait at p99. Giving each consumer its own turn
costs no latency, and cuts the burst sixfold.

"Send as soon as a tick has passed since the last frame" is simpler than turns, but blocks would then pull all consumers
into step. It is kept only for a consumer that let a whole turn pass unused.

Turns go by the wall clock and the worker's id, so that a worker's three sources send at about the same moment: it waits
for the last of them. I did not measure that gain. A wrong clock costs only the gain.

## One hash for three copies

The consumer compares later copies with the first and reuses its digests. `go test ./internal/fetch -run - -bench
Three/400`, 1 KB events, three runs on a busy EPYC machine, signatures left out:

| | For each event |
|---|---|
| Hash every copy | 3.2 to 3.3 µs |
| Hash one, compare two | 1.3 µs |

That needs the lane's state, so hashing happens on the consumer's loop, against the usual rule. Signatures and paths are
still checked off it. Three frames cost 25 allocations whether they hold 1 event or 400.
