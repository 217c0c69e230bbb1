# Sharing a broker's sending, and catching up

An owner earns twice what is appended to its lanes, and all other reading shares what is left and gives way to new events. That took the three steps below, each of which changed what the one before had made free.

## New events to their owners are free; the rest is shared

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
