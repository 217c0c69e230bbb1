# The pace and cost of delivery

Consumers take turns by block height, and check one signature a frame. The tick by the wall clock in the first section was the earlier rule, and is gone. Its way of hashing one copy in three stays.

## Deliveries are paced by frames, not by bytes

### The problem

The hardware probe showed that sending decides p99. With three full copies from seven brokers, sent to all workers in
the same instant, the added p99 was 16 ms to 2.1 s at a 5 ms tick, 9 to 40 ms at 10 ms, and 16 to 172 ms at 20 ms. So
too short a tick is worse than too long a one, and bursts hurt. An idle cluster should pay for no tick at all.

### Options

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

### One hash for three copies

The consumer compares later copies with the first and reuses its digests. `go test ./internal/client/fetch -run - -bench
Three/400`, 1 KB events, three runs on a busy EPYC machine, signatures left out:

| | For each event |
|---|---|
| Hash every copy | 3.2 to 3.3 µs |
| Hash one, compare two | 1.3 µs |

That needs the lane's state, so hashing happens on the consumer's loop, against the usual rule. Signatures and paths are
still checked off it. Three frames cost 25 allocations whether they hold 1 event or 400.

## Deliveries take turns by block height

This replaces the rule of [delivery pacing](#deliveries-are-paced-by-frames-not-by-bytes) and the tick of [spacing by delay](flow-of-appends.md#batches-bundles-and-deliveries-are-spaced-by-the-clusters-own-delay).

### The problem

A worker got a frame once a tick, at twice the time between blocks, and by the wall clock so that its three sources would send together.
On virtual machines at 400,000 events/s that was a 30 ms tick, and p99 pays for nearly a whole one. Nor did the sources send together: clocks
differed by up to 19 ms, and each broker measured its own tick. A worker then waits for the latest of three turns.

| At 400,000/s, on separate machines, one run each | p50 / p99 |
|---|---|
| A tick of two blocks | 86 / 200 |
| A tick of 0.7 blocks and at least 10 ms, with batches and bundles closer too | 58 / 100 |

### Options

1. **Make the ticks agree.** Count blocks by block time, which is replicated, and round the tick to three binary digits. I built this first. It does
   nothing about clocks, which I had wrongly taken to be within a millisecond.
2. **Let the worker name a tick and a phase.** Not built: it needs a clock offset for each connection, and more messages.
3. **Send everything as soon as a block is executed.** Tried before, and lost: the next votes wait behind the burst.
4. **Turns by height.** Events come only with blocks, so a turn between two blocks gains nothing. Each consumer gets its frame at a fixed
   offset after a block is executed, in the same order at every broker. When that is too many frames, it gets every k-th block. Chosen.

With 130 workers the last frame leaves 6.5 ms after the block. If blocks stop before a consumer's turn, a timer sends what is due.

### Fewer messages that are not deliveries

Counting showed as many small messages as frames. Each is a packet, and on those machines the packets that a broker handles set the time of every hop.

| Kind | Before | Now |
|---|---|---|
| Statuses | Four a second to every consumer | On deliveries, or every 750 ms |
| Heartbeats | Every 500 ms, for a lease of 2 s | Every 900 ms, for 2.4 s. An answer may still be 1.5 s late |
| Commits, of 20 messages and 34 signature checks each | Every 500 ms | At most 400 a second from a group: every 750 ms with 300 workers |
| Credit | For each 512 KiB of a lane | With receipts, or for each MiB |

I first made it 800 ms for every group, and the figures below are of that. A kill repeats what is uncommitted, and with 14 workers that reached p99.
A commit each second would have been cheaper still, but a broker's cache holds only 1.2 s of full load, and a new source must resend what is uncommitted.
Rarer statuses made workers balance on loads from before they had subscribed, which a test caught. They now wait a second.

### Figures

One quiet 32-core machine, the clearing scenario at 100,000/s for 15 s, three alternating runs. Both sides are `12e6cbf`, one with the earlier
delivery code. That is before credit moved, and includes [key tables](#every-deliverys-signature-is-still-checked-with-a-table-for-each-brokers-key) and [cheaper spares](choosing-sources.md#a-spare-starts-at-the-first-unverified-event).

| | Before | After |
|---|---|---|
| p50 | 106, 100, 118 | 85, 90, 93 |
| p99 | 246, 205, 228 | 197, 233, 233 |
| Acknowledgements' p99 | 197, 177, 197 | 182, 213, 213 |
| Frames in a run | 327,000 to 357,000 | 631,000 to 655,000 |
| Statuses sent alone | 219,000 | 55,000 |
| Vouchers | 27,900 | 17,800 |
| Brokers' CPU seconds on requests | 11.4 to 12.5 | 6.1 to 6.8 |
| CPU seconds in all | 524 to 556 | 529 to 533 |

Twice the frames cost no more processor, and the median event now reaches its worker before its producer has the acknowledgement. But p99 did not move:
that machine is short of processors, and nearly all of the tail is there by the time a block is executed.

## Every delivery's signature is still checked, with a table for each broker's key

### The problem

On one machine at 100,000 events/s, checking the roots of deliveries took 1.1 of the 22 busy cores. All single checks together, with results, vouchers
and votes, took 3.2. Nearly all of them are under the same seven keys.

### Options

| | For each signature | |
|---|---|---|
| The library, with an expanded key | 34 to 46 µs | |
| A batch of a delivery's three | 30 to 40 µs, and 9 KB of garbage | It would also put the check after the last copy, on the worker's loop |
| A table of the key's multiples | 20 to 29 µs | Chosen |

Those are three runs each on a busy machine. As built, five runs of `go test ./internal/format/identity -run - -bench 'Verify$'` gave 31 to 38 µs against 24 to 28.

Two more were not built:

- **Trust the TLS link, and check a signature only for evidence or by sampling.** No false event could get through, since the link says who sent it.
  But a liar would sign its lies badly and never be convicted, and the promise says *signed* copies. It would save about 5% of that machine, and
  about 0.5% of a core for a worker that has a machine to itself.
- **Remember verified roots for the whole process.** It would help only where many workers share a process, which is the lab and not a bank.

### The risk

The equation of ZIP-215 is now written out here, from the library's operations, and brokers must never disagree on a signature. So tests compare its
verdicts with the library's: all 196 pairs of small-order encodings, every single changed bit, an unreduced scalar, and a fuzzer.

I first kept the tables for each client. With thousands of clients in a process that was 333 MB, all of it cold. A table follows from its key alone,
so they are now shared. Each client still makes every check.

## A worker's memory, with many lanes of large events

With 400 events of 1 MiB in 512 lanes and a blocked pipe, `consume --group` reached 1,099 MB here, and 1,990 MB in the report that led to this. The fetcher
was bounded: 64 MiB, and 64 loans for events above a lane's share. But a loan came back as soon as the event was *taken*, and the worker took one for every lane at once.
The command then formatted every waiting batch before it waited for the pipe.

| Option | Result |
|---|---|
| Keep the loan until the consumer comes back for more | Not built. It bounds every consumer, but streams that nobody pulls, such as paused Kafka partitions, would keep all the loans and stop large events on the rest |
| One budget of bytes in hand | Not built. A few stuck lanes with large events would then stop small events too |
| **At most 32 lanes hold more than their share; the rest leave theirs with the fetcher** | 162 MB. Draining the 400 events took 1.7 s against 1.4 s, once each on a busy machine |

Small events never wait for a slot. The price is that 32 handlers stuck on large events hold up the other large events of that worker, until the stall
rules move the lanes. Some such price is inherent in any bound.

One case nearly starved: a lane that has reached `Until` took its next large event, and kept a slot for good. It now drops what it took, and has a test.

Streams that a program pulls itself still hold up to one event for each lane. That program decides how many lanes it opens.
