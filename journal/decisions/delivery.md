# The pace of delivery, and who gets a broker's sending

Consumers take turns by block height. An owner earns twice what is appended to its lanes, and all other reading shares what is left and gives way to new events. Each of the three steps to that sharing changed what the one before had made free.

## Deliveries are paced by frames, not by bytes

**Replaced** by [turns by block height](#deliveries-take-turns-by-block-height). The tick by the wall clock is gone, and the way of hashing one copy in three stays.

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
delivery code. That is before credit moved, and includes [key tables](#every-deliverys-signature-is-still-checked-by-the-library-alone) and [cheaper spares](choosing-sources.md#a-spare-starts-at-the-first-unverified-event).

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

## Every delivery's signature is still checked, by the library alone

**Partly replaced.** A worker now checks [only the f+1 that an event rests on](delivery-costs.md#which-signatures-are-checked).

### The problem

On one machine at 100,000 events/s, checking the roots of deliveries took 1.1 of the 22 busy cores. All single checks together, with results, vouchers
and votes, took 3.2. Nearly all of them are under the same seven keys.

### Options

| | For each signature | |
|---|---|---|
| The library, with an expanded key | 34 to 46 µs | Chosen in the end |
| A batch of a delivery's three | 30 to 40 µs, and 9 KB of garbage | It would also put the check after the last copy, on the worker's loop |
| A table of the key's multiples | 20 to 29 µs | Chosen at first, and later deleted |

Those are three runs each on a busy machine. As built, five runs of `go test ./internal/format/identity -run - -bench 'Verify$'` gave 31 to 38 µs against 24 to 28.

Two more were not built:

- **Trust the TLS link, and check a signature only for evidence or by sampling.** No false event could get through, since the link says who sent it.
  But a liar would sign its lies badly and never be convicted, and the promise says *signed* copies. It would save about 5% of that machine, and
  about 0.5% of a core for a worker that has a machine to itself.
- **Remember verified roots for the whole process.** It would help only where many workers share a process, which is the lab and not a bank.

### Why the tables went

Tables of [another kind](signature-tables.md) came later.

They meant writing out the equation of ZIP-215 here, and brokers must never disagree on a signature. I first kept the tables for each client, which with thousands of
clients in a process was 333 MB, all of it cold. They were then shared.

Measured again on one core, the best of five runs was 17.8 µs with a table and 24.0 without; the table's three worst runs took 23 to 24. So it gained 6 µs at most.
Brokers sign once a block, not once an event, so the gain does not grow with the rate. By arithmetic, at 400,000 events/s and 104 heights a second:

| Who | Checks under brokers' keys | Saved |
|---|---|---|
| A worker | 3 roots a height | 0.2% of a core |
| A voter | About 20 votes and reports a height, off its loops | 1.3% of a core, of the 2.3 to 2.8 that it uses |
| An event's way through the cluster | About 6 in a row | 0.04 ms of 40 |

Only the lab on one machine, with 510 clients, would notice: a quarter of the 3.2 cores above. That did not pay for a second verifier.
Its tests stay, and now compare the library's three ways to check: all 196 pairs of small-order encodings, every single changed bit, an unreduced scalar, and a fuzzer.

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

Streams that a program pulls itself have [a bound of their own](../bugs/clients/streams-of-large-events.md).

## New events to their owners are free; the rest is shared

**Partly replaced.** The two classes stay, but what is free is now [an amount that an owner earns](#the-allowance).

### The problem

A member may read a topic as often as it likes, and each reader can take all that a broker can send. Honest workers'
latency has to survive that.

### Options

1. **No limit but the order of the loop.** Shares then follow connections. On the simulated host, which has no bandwidth
   limit, a member replaying on ten connections got 7,569 MiB in a second, and a member with one got 755 MiB.
2. **Even shares of a fixed budget for all traffic.** Not built. Set high, two members fill the link. Set low, it throttles
   an honest member that happens to own most lanes.
3. **Find the capacity from queues.** Not built. A hostile consumer can fake a queue by not reading, and a real one
   first builds up in the kernel, where the broker does not see it.
4. **Two classes.** What is appended after a subscription began, sent to the lane's owner on its newest connection, is
   bounded by the append rate, so it needs no limit. All else shares what is left of a stated capacity. In the same test,
   with 96 MiB/s to share, both members got 46 MiB, and an owner at the flooding member never waited more than the test's
   5 ms step. Chosen.

"After the subscription began" matters. Otherwise an owner could open its own lane at an old offset again and again, for
nothing.

The weakness is the stated capacity: on a machine that sends much less than `send_bytes`, readers can still crowd out
workers until the operator lowers it.

## Catching up: paced by appends, with no spares, from large reads

### The problem

On virtual machines a group that started 1.55 million events behind caught up in 5.8 s, and acknowledgements' p99 rose to 2.3 s meanwhile. There were
three causes, and mending each showed the next.

### 1. Nothing limited it

**Partly replaced.** An owner that is behind now earns [twice what is appended](#the-allowance).

All that was appended after a subscription began was free, however old it had become, and a group's backlog was spared when readers
[gave way](hostile-costs.md#a-flood-must-wait-outside-the-brokers-at-its-own-relay). The reasoning was that any floor low enough for a small machine would never let a group catch up.

It does if what is free is an *amount*. An owner earns as much as is appended to its lane, and may spend that on old events, so it never loses ground.
The rest is paid like any read, with a floor of half the free traffic: 1.5 times the load, or 10 s for 2 million events at 400,000/s. That removed the
difference between readers and backlogs, and with it a hole: a worker that rereads its own lanes now gives way too.

At first earnings were only a discount, and a lane still waited for its member's turn. That gave every lane the same bytes, so a hot one lost ground after
all. A lane that has earned 128 KiB now goes at once.

### 2. Paced sources looked late

With that alone the group never caught up. Each broker serves lanes in its own order, so a copy can come seconds before the others. Workers took that
for a holdup, and overdue vouchers then made every spare resend. One process of 15 workers, at 60,000 events/s on a busy machine, one run each:

| | Spares a second | Events behind at the start of catching up, and 11 s later |
|---|---|---|
| Patience of 500 ms for old events, and the usual for vouchers | 11 to 71 | 348,000 and 325,000 |
| 2 s for both while a lane is behind, and one spare at a time | 1 to 20 | 358,000 and 102,000 |

A lane counts as behind only once f+1 sources have sent old events, and any one source that sends new ones makes it live, so liars cannot buy the longer
wait. But a review found that one which always took just under 2 s kept a lagging worker behind for good. A wait over 500 ms is now a lapse, and a source
with far more of them than the best is tried against a spare.

### 3. The disk got too many requests

Before the second fix, 2.3 million events behind at 400,000/s on virtual machines, the kernel took half of each broker's 8 cores, a bundle's write
went from 1 to 7 ms, and the group never caught up. Each 128 KiB cost two small reads and a large one in pieces, and eight readers queued up to 2,000
requests ahead of the log's writes.

| Option | Result |
|---|---|
| Sweep 64 MiB with direct reads, and keep the events of every lane that is near | Built and dropped. With lanes in step it read each stretch once. In a cluster new subscriptions kept arriving out of step: one broker made 39 to 52 sweeps of about a dozen stretches, and the group fell further behind |
| Keep whole stretches in memory | Not built. Lanes spread over more than it can hold, and then each read loads a stretch. Making the leaders wait lets one slow reader hold up a group |
| Stay with the page cache, with larger and fewer requests | Chosen. It holds the whole backlog, so lanes need not be in step |

A zone is now 512 KiB, and is read whole at its 16th excerpt. Each excerpt found in such a zone earns a credit, and 32 credits read a zone whole at its
first. So a crowd soon makes only large requests, a lone lane only small ones, and nobody can cause more than about 32 KiB of reading for an event. A reader
keeps at most two zones, or 32 small requests, waiting.

On virtual machines that cut what a replay of all lanes costs live events from a p99 of 1.4 s to 150 to 200 ms. But the lagging group still fell behind at
400,000/s, with writes at 5 ms. The guess is that the page cache keeps growing into memory that was never touched, which is very slow there. So past 256 MiB
a zone is now evicted once 65,536 excerpts have passed it by. Here that changed little: 468,000 and 454,000 events/s against 481,000 and 535,000.

This machine's disk has requests to spare, so `BenchmarkReplay` shows only the price. Two runs each, in events a second:

| | All lanes | One lane |
|---|---|---|
| Before | 476,000 and 484,000 | 57,000 and 52,000 |
| After | 478,000 and 454,000 | 44,000 and 39,000 |

### All three together

One 32-core machine with one disk for all brokers, 100,000 events/s, 120 workers starting 5 s late, three alternating runs. Both sides are `da361ae`, one
with the earlier delivery code. That is before the fix for hot lanes. Other tenants took 13 to 150 CPU seconds from each run.

| | Before | After |
|---|---|---|
| Caught up in, s | never, 13.5, never | 21.2, 19.2, 16.7 |
| Copies received for each event | 4.3, 4.3, 4.6 | 3.6, 3.5, 3.4 |
| Spares tried | 5,316, 2,785, 4,798 | 1,888, 1,790, 1,159 |
| Lanes lost by healthy workers | 9, 0, 227 | 16, 6, 0 |
| Acknowledgements' p99, s | never, 2.0, never | never, never, 2.1 |

So the group now gains steadily, but on that machine appends still suffered: 1.5 times the load is a floor, whatever it costs.

### Replay

I expected the low figures for replays, 12,000 events/s for one lane and 45,000 for all, to be the disk's. The first is mostly the start: that lane has
under 2,000 events to read, and a read begins with two ordered requests and a query. The second matches the floor for paid traffic, half of the 93 MB/s that
was free. A reader takes full copies from three brokers, so while new events are delayed it gets about a fifth of their rate. Taking bytes from one source for
each lane, and heads from the index, would triple that. It is not built.

## Brokers state a share, and a consumer holds them to it

### The problem

A second group of 32 workers started behind on a busy machine, and never caught up. Brokers ration old events while new ones are delayed.
Sources then send each lane at different times, so one is often far ahead. Workers took the others for slow and added spares, which drew on the same ration.

Two more causes showed on reading. An owner earned only what was appended, so all its gain came from the ration. And a rationed lane went in pieces of
128 or 256 KiB, which at 40 KB/s is one every three seconds or more.

### How a source says that it throttles

Only the last was built.

| Option | Why not |
|---|---|
| A flag, which excuses the source | A liar sets it |
| A flag, believed from f+1 brokers | While honest brokers ration, a liar may drip for ever |
| Each states its wait, and the consumer adds that to its patience | The fastest source may be 2 MiB ahead on each of 16 lanes, so a silent liar would get minutes |
| Each states the consumer's share, and verified bytes buy time at half the median share | Chosen |

Time bought is never saved up, so a source that stops is noticed after 2 s as before, or after two rounds of the smallest portion if the share makes that longer.
A broker that is not rationing states a large share, which buys next to nothing. So there is no flag, and no second mode.

My first version still brought spares in its own test, for two reasons. Consumers that started together each read as if alone, so the first round took 3 s.
And the last part of a backlog hangs under a block's root, so it was timed like a new event.

### The allowance

An owner that is behind now earns twice what is appended, and spends it on all its lanes four times a second. Raising the floor of paid traffic would have
given as much to a flood of readers. The price is that a group which catches up takes twice the load however delayed the broker is, where it took 1.5 times.

### Figures

14 of a quiet EPYC machine's 32 processors, 20,000 events/s for 18 s, the second group 8 s late, and three alternating runs. Another cluster ran on 8 others.
The second column includes the first step of [a starved worker](choosing-sources.md#a-worker-that-is-short-of-processors-asks-for-less-and-blames-nobody).

| | `a6ce092` | `90f54a4` |
|---|---|---|
| Caught up in, s | never, never, never | 8.8, 11.1, not by the end |
| From events behind | 208,000, 322,000, 327,000 | 198,000, 223,000, 240,000 |
| That group's longest stall, s | 3.8, 2.8, 5.0 | 1.7, 4.3, 5.3 |

With all the changes (`3737678`), the machine to itself, 22 s of load and the group 10 s late, it caught up in 9.0, 9.3 and 10.2 s from 237,000, 251,000 and 236,000 events behind.
That is a gain of 23,000 to 27,000 a second. No lane was lost. Its longest stalls were 3.1, 1.7 and 1.9 s, and the first group's 2.2, 3.0 and 1.8 s, so the goal of 2 s is missed.
On a shared machine that left the run about half of its processors, the same scenario still collapsed, and 573 lanes were lost.

On the simulated host, 14 workers with rationed sources and one unrationed source catch up in 8 s with no spare. When the share is ignored they do not, and the first uses all seven brokers.

### What is left

Events much larger than 16 KiB make a round longer than the consumer expects, so it may still add spares. A reader that follows the end of a lane
under a ration is timed as if it were not rationed. The lab's workers share one process, and I suspect that process of the remaining stalls.

## A busy lane's share of memory

An even share of 64 MiB gave one lane of 512 only 128 KiB a round trip, or 1.3 MiB/s at 65 ms. Three quarters are still shared evenly. The rest goes to lanes whose consumer takes twice its share within about half a second, so a slow handler gets none.
On the simulated host, with Linux's largest default send buffer of 4 MiB, that lane now keeps up with 64 MiB/s after a second, and catches up at about 130. With the host's own buffer of 256 KiB it reached 24.

Credit cannot be taken back, so a lane that goes quiet would keep the pool. A message that lowers credit would need an answer from every source, liars included. Subscribing again does the same with no new message, and is done only when another lane wants the room.
By doubling, a share reached 3 MiB in 1.25 s. Going straight to twice what was taken, it reaches 16 in 0.75.

## What a frame costs

At 100,000 events/s, 300 workers get about 24,000 frames a second. By estimate, the floor for one is a write, a read, a wake-up and a signature check, or about 35 µs, and 9 µs more for the three copies of each event.

**The signature stays.** I looked again at trusting the connection, and checking a signature only to make evidence. Those checks are 13% of the clients' time and under 6% of all, by a profile. No false event could pass without them.
But the third promise is of *signed* copies, its main test refuses a bad signature, and a liar could then witness events while spoiling the evidence against its friend. Signatures that are cheaper to check, such as Rabin's or one-time ones from hashes, would have been our own cryptography. None of these was built.

The rest was flat, and mostly cold memory. So the feed now reuses one frame and finds a lane's runs without a map, and a store hashes its own events once. A consumer climbs only the new part of each path, sums a receipt only for a voucher,
and is not woken to review a block whose copies have all come.

That gained nothing in all. These are three alternating runs on a quiet machine, of `fbae3b42` with and without these changes. The side without also lacks the next section's rule, and the time in each frame.

| | Without | With |
|---|---|---|
| `clearing.toml` at 100,000/s for 8 s: µs an event | 224, 196, 199 | 200, 203, 201 |
| Its p99, ms | 215, 106, 105 | 128, 114, 115 |
| Two groups with stores, one of them late: the stores' µs an event | 224, 222, 212 | 205, 207, 205 |
| All processes' | 490, 507, 488 | 486, 489, 487 |
| Blocks a second | 62, 64, 65 | 69, 69, 69 |

Stores save about 7%, which the pace spends on blocks. In the first case two pairs of three were a little worse, also at the relays, which did not change. I did not find out why.

Decoding parts by hand would save about 1% of all. A standing spare that sends only heads would save a quarter of the bytes to workers, but needs a vote. Neither was built. What is left goes by the number of blocks.

## Old events go by the delay of new ones

A second group that started 6 s behind caught up in 3.3 to 3.9 s, but took the first group's p99 from 55 ms to over 800 for two seconds. In a third run, on a busy host, it was 5 s, and the group took 12. Paid traffic began at the stated capacity, each member had a burst of 3 MiB at each server,
and it gave way only once delays had doubled. It now starts from its floor, and grows while bundles take less than a quarter longer than they did without it. These are single runs at 20,000 events/s on a shared machine, whose usual p99 was about 140 ms:

| Rule | Worst second's p99, ms | Caught up in, s |
|---|---|---|
| Before | 645 | 3.8 |
| Slow start, and an owner's allowance falls as low as 1.25 times the load | 593 | 5.8 |
| And small first reads | 325 | 6.0 |

So I was wrong that the rate did the harm. The first lanes each read seconds ahead, and so had the disk read the whole backlog at once. A read is now for the time since the lane's last.

Giving way further did harm. In `GroupFarBehind`, floors of 2 and 4 MiB/s lost lanes in three and two seeds of five, and the old one of 8 in none. Reads that stayed small lost lanes after a power loss, where each takes a long trip.
So an owner keeps twice its load and an eighth more, which makes up 6 s in under 5. Where a machine lacks that, new events pay: on simulated links with no room for it, acknowledgements still take 80% longer.

These are the alternating runs of the last section, at 40,000 events/s with stores. The first group's usual p99 was 45 ms.

| | Without | With |
|---|---|---|
| Its p99 in the worst second, ms | 378, 696, 312 | 215, 138, 143 |
| In the next | 197, 486, 166 | 78, 78, 67 |
| And the next | 151, 139, 64 | 64, 63, 56 |
| The second group made up 6 s in, s | 4.1, 3.5, 3.0 | 4.0, 3.4, 3.4 |

So the goal of 5 s is met at this rate, but that of a quarter is missed for two or three seconds. All seven members share one disk there. It was not run at 400,000/s.

### What the rest of that delay is

These are single runs of a like case on a quiet machine, with 30 workers in each group. Once both groups keep up, the first one's p99 is 44 to 50 ms.

| Variant | Its p99 in the first four seconds, ms | Caught up in, s |
|---|---|---|
| As above, with [shared trips](../bugs/groups/backlog-on-full-cores.md) | 256, 77, 122, 147 | 5.1 |
| The same again, with 3 cores stolen | 2,662, 2,785, 2,519, 2,007 | 6.2 |
| The same with the data in memory | 90, 49, 49, 53 | 2.8 |
| The usual delay stands still while owners catch up | 210, 53, 48, 44 | 3.4 |
| That, with two trips at once in place of eight | 202, 61, 62, 52 | 3.0 |
| That, with no zone read whole | 1,597, 2,007, 1,864, 2,089 | Not by the end |

The delay that a backlog caused at its floor soon counted as the usual one, and so let it go faster still. It now counts eight times more slowly. Standing still, which is what was timed, would let an owner that stays behind on purpose keep all readers at the floor.

So the quarter is met after the first second, and missed in it. In that second 30 clients start inside the lab's processes, which alone gives 90 ms. And 14 stores read from one disk at about twice the pace that is needed, since the smallest read of a quiet lane spans a second of history. Sharing the first burst out among members might halve that, but would slow every takeover, so it was not built.

## Backlogs and frames under version 7

A source reads a backlog in rounds, with a small portion for each lane, and tells each consumer what it can count on. The consumer allows for the median of those shares before it adds a spare. A worker that reads its frames late lets each source have only a few on their way, so that its vouchers do not wait behind them.
