# Backlogs and refills give way to new events

The goal is that they add at most a quarter to the p99. It is met where links and disks have room, and missed on one shared disk and on full links. Times are in ms.

## Turns at the disk

A late group took the stores' mean sync from 2.5 to 20. I suspected the page cache's fresh memory, but a probe showed that the depth of the queue was all.

| Beside reads of 512 KiB | Median sync | MB/s read |
|---|---|---|
| None | 0.46 | |
| 16 at once, cached; direct | 27; 21 | 2,100; 2,140 |
| One at a time, cached; direct | 0.64; 0.88 | 760; 1,300 |

So readers have one zone of 256 KiB under way, and so have whole bundles and a refill's writes together. Direct reads took a third of the processor, but would need a cache of our own.

With stores at 40,000 events/s on one machine, three alternating runs gave a worst second of 3,850, 325 and 297 before, and 90, 166 and 101 after. Two groups on time have about 50. The late one caught up in 11.1, 5.8 and 4.6 s before, and 4.5, 4.4 and 4.5 after. Hosts stole 2 to 6 cores, and zones were still 512 KiB.

**That version had one turn for each write, which was wrong.** At full size the writer never pauses, and the late group got 35,000 events a second. A megabyte may now pass during each write. That was not timed again.

Fewer zones are also read in vain. One lane of 64, of 12 MB, came at 28 to 47 MB/s with its command's start, against 16 to 62, and the disks read at most 163 MB for it, against 887.

## Refills follow the delay

They gave way only once the delay had doubled. Both ends now use the leeway of old reads, which allows an eighth and 2 ms where it allowed a quarter and 4. A server whose events are late also gives a quarter of each member's allowance.

| Two stores refill about 650 MB, beside two groups | Before | After |
|---|---|---|
| The worst second meanwhile | 148, 84, 70 | 109, 58, 58 |
| Seconds that it took | 3.7, 2.8, 2.1 | 5.2, 4.4, 6.3 |

The late group of those runs took 10.8, 6.0 and 4.9 s before, and 6.0, 6.9 and 4.9 after, with worst seconds of 129, 102 and 141 against 87, 88 and 90. The scrub read over 200 MB/s in their third and fourth seconds, whose p99 was 36 to 49, like that of the second.

`BenchmarkRefillUnderLoad` shows only the price, since simulated links are fair to each connection. The slow start takes a refill of 1.2 GB from 97% of the spare link to 92%, with two stores from 90% to 74%, and over a tenfold link from 80% to 54%.

## A distant refill

These are four stores of 1 Gbit/s, 60 ms away, on the simulated host.

| Change, each on top of the last | 600 MB | 2,400 MB |
|---|---|---|
| None | 46% | 65% |
| An index goes first, and a peer is asked for more if it has more stores | 52% | |
| The next summary is fetched beside this chapter | 67% | 71% |
| Eight chapters at once | | 77% |
| Late pieces shrink the window only to what would have been on time | 67% | 89% |

The links are then 99% busy after 0.7 s. At 100 Mbit/s a small index passed for the quickest piece, so the window never grew: 58%, and now 90%. Letting it grow at 4 Mbit/s fetched each byte twice, and merely stopping its growth 1.5 times, so pieces of over a second shrink it.

## A long backlog was bound by the voter

With 4,096 lanes 50 s behind, a group drained 35,000 events a second. Stores were idle, and voters used 3 to 4 cores. There was no profile, but only 24 chapters' tables were cached, and each miss hashed a megabyte or two for a few events. A larger cache would only move the cliff. A read now takes just its own entries, unchecked like its rows, since the running hash vouches for both. In its test it reads under a quarter of the 1.2 MB that it did. A summary is still read whole, and nearly 200 of that size are cached.

## A group that is far behind

*Since [the spool](spool.md), this holds only for a group that is late beside one on time.* Homes gathered its new events though it could not take them. That doubled the pushes, and each store touched 1.2 GB of fresh memory. And it earned twice the load whatever happened. Now nothing is gathered for a lane over 2 s behind, and a group that is late as a whole, beside one on time, earns from a quarter of the load to twice it.

`BenchmarkLateGroup` gives the first group's p99, for one seed. By arithmetic, one group needs about 17 MiB/s of a store's link.

| Links, MiB/s | 90 | 45 | 30 | 22 |
|---|---|---|---|---|
| With no second group | 38 | 39 | 43 | 51 |
| It earns 1.5 or 2 times the load | 40 | 183 | 4,284 | 4,446 |
| **As built** | 40 | 55, 56 | 645, 3,301 | 1,482 |
| And slow gathering holds it too, with less paid traffic | 39 | 169 | 2,755 | 3,499 |

The two narrowest links can hardly carry two groups on time, and a group stops giving way as it gets near. Both runs of over 3 s at 30 MiB/s lost four lanes, which I did not trace. A voter's delay also misses a full link at one home.
