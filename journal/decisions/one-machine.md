# What limits one machine

The aim was half the second release's p99 on 32 cores, and a gateway that adds under 10 ms. Both were missed, and one small change was kept.

Runs lasted 8 to 10 s, on a virtual machine that ran nothing else. Its host took up to 7 cores at times, which doubled any p99, so the tables leave out runs that lost over 1.1 cores. Latencies are p50 / p99 in ms.

## Where the processors go

At 100,000 events/s, brokers used 11.8 cores, clients about 6 and relays 3.4. At 200,000 the total rose only from 21 to 23, since blocks moved further apart. Signatures took about 4 cores,
the kernel 5.5, and hashing, encryption and copies 3. No single function had more than 1.4, and the lab's checker had about 2% of the clients' time.

The mean event waited 19 ms for its batch, 10 for its bundle and 20 for its block, of 72 in all. So half the p99 needs those waits halved, which costs more processors than there are. Queues grew from 24 busy cores, and no run kept more than 26 busy.

| At 100,000/s: gaps of blocks, batches and bundles | p50 / p99 | Busy cores |
|---|---|---|
| As they are, about 35, 36 and 18 ms | 76 / 122, 74 / 119, 82 / 142, 86 / 148, 80 / 131 | 21 to 23 |
| Bundles at 9 | 81 / 136, 87 / 164 | 23 |
| Batches at 26, and bundles at 9 | 95 / 230, 88 / 164 | 24 to 25 |
| 40, 24 and 8 | 86 / 200 | 24 |
| 20, 16 and 6 | 97 / 287 | 26 |
| 40, 44 and 22, with the change below | 86 / 132 | 20 |

Aligning batches with blocks would make one wait of three. I rejected it on paper: all of a block's bytes would reach one disk together, which takes about half the gap.

At 150,000/s this release uses 1 to 3 cores more than the second. I blamed the deleted [key tables](delivery.md#why-the-tables-went), and ran the second release without them. Its p99 was 200, 187 and 164,
against 192, 207 and 177 with them, so they do not decide it. This release had 225, 132 and 138 in turn with those. The host was busy in the first of each, and the extra cores are not explained.

## Deliveries are not spaced in a long gap

Frames went 50 µs apart so that the next votes would not wait behind them. In a gap of 35 ms no vote follows, so they now go at once when that takes under a quarter of the gap.

| Rate | Spaced | At once (kept) | Mean ms from execution to the last copy |
|---|---|---|---|
| 100,000 | 82 / 142, 86 / 148, 80 / 131 | 83 / 131, 83 / 131, 74 / 122 | 11.5 to 12.8, and 8.7 to 9.5 |

The 3 ms of the mean repeated, but the gain at p99 is inside the spread of runs. On a busy host, 20,000/s had 67 / 115 and 74 / 118, and 150,000/s had 145 / 333 and 142 / 325. Homes never spaced frames, so a cluster with stores keeps its turns.

## Memory

I blamed page faults, of which there were 90,000 a second. They matter only while a heap grows into memory that the virtual machine has never used.

| Option | Result |
|---|---|
| Huge pages for the heap, at 100,000/s | 2,000 faults a second, and 76 / 157 |
| The same at 200,000/s | 118 / 300, against 119 / 261 |
| The same at 450,000/s for 20 s | 244,000/s with no dip at the start. Small pages gave 220,000 to 234,000 on a used machine. One run, and a library should not remap its caller's heap |
| A floor of 512 MiB under the collector, not 128 | 77 / 122, against 74 / 122 |

All four runs at 200,000/s or more that came first on a new machine were slow for their first 6 to 13 s, and two of them spent 10 cores in the kernel. One more overload, on a busy host, averaged 170,000/s in its burst.
In two of the manual's three overloads, the rate also halved for about 6 s while the backlog drained. I did not find why.

## The gateway

Temporary timers gave each record's age at 100,000/s. It was 6.6 / 23 and 7.1 / 31 on reaching the gateway, and 35 / 70 and 38 / 81 on leaving it, which is all but 2 ms of the whole. An append took 35 / 56 and 39 / 76.
So the added time is the client's wait for its window of five: a fifth of an append at best, and more whenever one is slow. The gateway's profile is flat.

| Option | p50 / p99 |
|---|---|
| As it is | 39 / 83, 36 / 70 |
| Acknowledgements not spaced | 87 / 189, 82 / 163 |
| Relays gather results for 6 ms, not 11 | 37 / 84 |
| That, with acknowledgements closer than a fifth of an append | 44 / 88 |
| That, with batches 2 ms apart and bundles 1.5 | 37 / 74 |

Gathering for 6 ms did help Go producers. Their acknowledgements' p99 trailed deliveries' by 5 to 21 ms without it, and by nothing with it. It doubles a producer's signature checks,
which I could not measure on separate machines, so it was not kept. Gathering for 80 ms in the clearing scenario saved no processor time.

## Thirteen members, and other sizes of event

Thirteen members should cost at most twice as much as seven. These pairs ran `clearing.toml` at 40,000/s for 8 s on a quiet machine, with two relays for each member and even shares. The build still had hashing in assembly.

| Members | µs an event, of all processes | Of servers | p99 in ms | Blocks a second |
|---|---|---|---|---|
| 7 | 380, 373, 372 | 225, 223, 222 | 93, 101, 99 | 31 |
| 13 | 607, 559, 591 | 425, 390, 415 | 236, 147, 155 | 24 |

That is 1.5 to 1.6 times in all, and 1.7 to 1.9 for servers. Thirteen nearly filled the machine, and so made fewer blocks. At an equal pace their servers might pass twice.

`BenchmarkPipes` found no size that is much worse than the rest, in single runs on a crowded machine. Appending 200 MB took 1.5 s in events of 1 MB, and 1.7 to 2.0 s in events of 1 KB. A million events of 100 B took 3.4 to 4.1 s. In three pairs at 30,000/s, a private topic cost clients 59, 76 and 66 µs an event, against 60, 64 and 59 for an open one. Their latencies followed the machine's other load, and showed nothing.
