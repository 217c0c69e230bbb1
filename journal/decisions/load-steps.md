# A new load gets its segments and grants at once

## The problem

When the load stepped from nothing to the full rate, its first seconds had a p99 of 0.5 to 2.7 s. I suspected grants, and took segments for a small part. It was the other way round.

## Segments

They began at 1 MiB, and doubled about every third file. Only one was ever ready, so the writer made the rest itself, at two more syncs each. On the simulated host, with 210 MB/s from 42 producers, the longest wait for an acknowledgement was:

| A sync takes | Once steady | Segments from 1 MiB | Always 32 MiB |
|---|---|---|---|
| 2 ms | 50 ms | 52 | 52 |
| 5 ms | 66 to 78 | 134 | 66 |
| 10 ms | 90 to 108 | 452 | 108 |

Large segments would waste a quiet cluster's disk. I first had them jump to 32 MiB whenever two filled between two tendings. Eight tests of small disks and small retentions failed, and one store took 96 MiB to keep 8. Now a segment is sized for sixteen of the writes that are queueing, within a sixteenth of the retention and a thousandth of the free space.

## Grants

The window follows an average of the executed rate, so it took about five trips to open. A rate that is twice the average, and met no queue, is now believed at once. A relay that is held back also takes up a grant as it comes, and not at its next tick.

| In the model, 420 MiB/s over 14 streams: the latest bundle, ms | Trips of 25 ms | 60 | 100 | 150 |
|---|---|---|---|---|
| Before | 127 | 296 | 515 | 690 |
| Each stream's own leap is believed | 73 | 184 | 328 | 495 |

That version failed on a full link, whose queue brokers cannot see. Streams that had pushed ahead got more, five of 21 starved, and bundles waited 2.7 s. So only a leap of all streams together counts, and the model's test holds it to four trips.

## On real processes

One run of `clearing.toml` at 200,000/s, with the grants mended and not the segments, had a p99 of 440, 309, 271, 250 and 215 ms in its first five seconds.

Three later pairs at that rate, which nearly fills the machine, differ by the segments and by twenty minutes of other work.

| p99 in ms | The first second | The fifth | Mean wait for a sync | Cores stolen |
|---|---|---|---|---|
| Before | 2,150, 455, 291 | 2,252, 253, 169 | 61, 20, 11 | 1.0, 1.2, 0.0 |
| After | 553, 332, 268 | 225, 194, 181 | 19, 16, 24 | 1.8, 0.9, 0.1 |

So the goal of 250 ms is still missed there. I did not trace the rest, and fresh memory is still a suspect. At 40,000/s with stores, the first second had 44 to 46 ms, much like any other. The full load on separate machines was not run.

## After an outage

The simulated `Outage` missed its 5 s on one seed. Its brokers spent four of them on the small batches that producers had signed meanwhile. A producer now signs no more small ones once its results are about two seconds overdue.

| Five seeds | Seconds until normal |
|---|---|
| Before | 5.3, 3.9, 3.9, 3.9, 4.3 |
| **Producers hold back** | 3.7, 3.0, 3.0, 2.9, 3.4 |
| Relays space their bundles by an eighth of the wait | 6.4, 3.9, 4.0, 3.0, 5.2 |
| Both | 3.3, 3.2, 3.1, 3.1, 2.9 |

## Fresh memory

The suspect was right. With stores at 60,000 events/s, page faults took 3.6, 2.0, 1.4 and 0.6 cores in the first four pairs of seconds, and under 0.3 later, of 7.6 in all. These virtual machines give free memory back to their host, so the first touch of a megabyte takes about 2 ms, and each server's heap grew by 700 MB. On separate machines the first five seconds had been the worst of most runs.

| Option | Verdict |
|---|---|
| A smaller heap, collected more often | Rejected on paper. Most of the first two seconds' memory is kept as recent events, so it ends the faults sooner and makes them no fewer a second |
| Pools for bundles' bytes | The same, and caches keep them for as long as they like |
| **A server touches 512 MiB as it starts, and collects only when that is full** | Chosen. Faults took under 0.4 core in any second of the load, and servers' peaks fell from 660 to 800 MB to 430 to 570 |

The price is that memory on an idle server, and about a second of one core at its start. Go gives back what an idle heap does not use, so the server touches it again each minute.

These pairs ran `clearing.toml` at 200,000/s on one machine, whose host was busy.

| p99 in ms | The first second | The whole run | Cores stolen |
|---|---|---|---|
| Cold | 2,211, 1,075, 860 | Fell behind, 2,826, 2,376 | 6.2, 6.3, 5.6 |
| Warm | 2,498, 445, 414 | Fell behind, 456, 512 | 11.8, 3.5, 3.0 |

Some of the stolen time may be the host's own work on those faults, so the rows cannot be told from luck.

**A store now touches 1 GiB,** since it also keeps what its siblings push to it. At 400,000/s on separate machines, six stores grew from about 530 MB to between 920 and 1,120, most of it in the load's third to sixth seconds. The two that grew fastest used 1.4 to 1.7 cores then, and about 1.1 afterwards. Copying into new buffers took 6% of stores' time in that run's profile, which looked like a case for pools of buffers. On one machine the same copy took 7% of brokers' time in a first run of 10 s, and 0.6% in a run of 20 s on memory that had been used before. So it was the faults, and pools would save only the clearing and some collections, about 2%. The larger heap has not been timed.

## The tail at 200,000/s is the one disk's

Seven brokers write 1.5 GB/s to one virtual disk, which a plain probe had filled at 1.3 to 2.0. In eight runs it was 95 to 100% busy. A bundle waited 15 to 74 ms for its sync, against 3.4 at half the rate, and agreement, whose votes share the disk, took 17 to 49 ms against 4.6. A broker writes 1.09 bytes for each byte of bundles and reads 0.12, so there is little to save. The goals of 150 ms, and of 250 for the step, are missed there.
