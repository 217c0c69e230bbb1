# Catching up: paced by appends, with no spares, from large reads

## The problem

On virtual machines a group that started 1.55 million events behind caught up in 5.8 s, and acknowledgements' p99 rose to 2.3 s meanwhile. There were
three causes, and mending each showed the next.

## 1. Nothing limited it

All that was appended after a subscription began was free, however old it had become, and a group's backlog was spared when readers
[gave way](floods-of-appends-and-reads.md). The reasoning was that any floor low enough for a small machine would never let a group catch up.

It does if what is free is an *amount*. An owner earns as much as is appended to its lane, and may spend that on old events, so it never loses ground.
The rest is paid like any read, with a floor of half the free traffic: 1.5 times the load, or 10 s for 2 million events at 400,000/s. That removed the
difference between readers and backlogs, and with it a hole: a worker that rereads its own lanes now gives way too.

At first earnings were only a discount, and a lane still waited for its member's turn. That gave every lane the same bytes, so a hot one lost ground after
all. A lane that has earned 128 KiB now goes at once.

## 2. Paced sources looked late

With that alone the group never caught up. Each broker serves lanes in its own order, so a copy can come seconds before the others. Workers took that
for a holdup, and overdue vouchers then made every spare resend. One process of 15 workers, at 60,000 events/s on a busy machine, one run each:

| | Spares a second | Events behind at the start of catching up, and 11 s later |
|---|---|---|
| Patience of 500 ms for old events, and the usual for vouchers | 11 to 71 | 348,000 and 325,000 |
| 2 s for both while a lane is behind, and one spare at a time | 1 to 20 | 358,000 and 102,000 |

A lane counts as behind only once f+1 sources have sent old events, and any one source that sends new ones makes it live, so liars cannot buy the longer
wait. But a review found that one which always took just under 2 s kept a lagging worker behind for good. A wait over 500 ms is now a lapse, and a source
with far more of them than the best is tried against a spare.

## 3. The disk got too many requests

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

## All three together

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

## Replay

I expected the low figures for replays, 12,000 events/s for one lane and 45,000 for all, to be the disk's. The first is mostly the start: that lane has
under 2,000 events to read, and a read begins with two ordered requests and a query. The second matches the floor for paid traffic, half of the 93 MB/s that
was free. A reader takes full copies from three brokers, so while new events are delayed it gets about a fifth of their rate. Taking bytes from one source for
each lane, and heads from the index, would triple that. It is not built.
