# Recycled segments, and a seal after each vote

## The problem

A broker writes 410 MB/s of bundles and makes about 500 small syncs a second of votes, on one disk. Every append waits for one bundle sync and for
the vote syncs of a block, so the tail of both is in the p99.

All figures are from one 32-core EPYC VM with ext4, mounted with `discard` and **without a journal**, shared with other work (load average 5 to 120).
So they understate what metadata in the sync path costs on a usual ext4, which I could not measure.

## How a file gets its space

A write and `fdatasync`, with the three kinds of file taken in turn so that noise falls on all alike. p50 / p99 in µs, in the quieter of two runs:

| Write | Growing file | `fallocate`d | Written before |
|---|---|---|---|
| 15 KB, cached | 381 / 829 | 362 / 786 | 295 / 692 |
| 16 KiB, direct | 245 / 610 | 186 / 515 | 118 / 396 |
| 1 MiB, direct | 818 / 4,453 | 790 / 2,058 | 653 / 1,666 |

The other run had the same order, except that growing beat `fallocate` at 1 MiB. Written-before always wins. For the vote log that is cheap, so its
files are filled with zeros ahead of time. For bundles it would double the bytes written, so they are only allocated, and become written-before once
retention frees them and they are used again.

Direct vote writes would save about 0.18 ms a sync. I kept cached ones: the seal below is then free, where a direct one is a second trip to the
device. That is a guess about the net gain, and the first thing to try if vote latency ever matters.

## Recycling against deleting

`BenchmarkFullLoad`, 12 s, with checkpoints and retention. Milliseconds, two runs each:

| | Bundle sync p99 | Worst | Vote sync p99 | Worst |
|---|---|---|---|---|
| Rename and write again | 3.7, 2.8 | 11, 13 | 3.1, 1.9 | 12, 13 |
| Delete and allocate | 2.6, 3.3 | 37, 43 | 2.0, 2.4 | 39, 36 |

I expected the p99 to move, and it did not. The worst case did: deleting a large file stalls every sync on the disk for tens of milliseconds, and
a stall that long delays all the events due in it. (An earlier run with recycling had one 30 ms stall too, so it is not the only source.)

Recycling needs old frames to be dead without erasing them. A CRC seeded with the file's number would do that, but after damage the reader searches
through payloads, and a producer could plant a frame with a predictable seed in one. A random tag in the file's name does both jobs, and no file has
a header to damage.

## Sizes

Fixed sizes cannot suit both a test cluster and 35 TB a day. I first grew files with the bytes kept. That fails for the vote log, which is trimmed
every few seconds and so would keep 256 KiB files at 15 MB/s. A file now doubles if the last one filled in under 0.8 s, and is also at least a
64th of what is kept. A test then showed the very first file counting as "filled at once", which doubled every store for nothing.

## Torn or damaged?

If a torn tail is taken for damage, a power loss of all seven marks every broker, and nobody is left to order a rejoin. If damage is taken for a
torn tail, a broker forgets a vote. Options, on paper:

1. **A checksum in every sector.** Tells a flipped bit from a missing sector, but not a lost sector from an unwritten one.
2. **A second, synced record of the synced length.** Exact, at twice the syncs.
3. **An unsynced seal after each sync.** It survives any kill, and reaches the disk with ordinary write-back. It is wrong only when a power loss
   takes the seal and that same last frame is also damaged. Chosen.

## What the simulator found

After a failed sync the broker stopped, restarted, read its last frames back from the page cache, synced, and reported them. Linux marks the pages
of a failed sync clean, so that second sync wrote nothing, and a later power loss took the frames. I had thought only of a kill. Recovery now writes
the tail again before it syncs.

## Restart

Opening a folder reads the bundles since the last checkpoint. With 512 MB of them that took 1.9 and 1.2 s, one 256 KiB read at a time, and 0.96 and
0.95 s once the scan hinted 8 MiB ahead (runs taken in turn). [Restarting quickly](restarting-quickly.md) replaced that.

## Freeing space in steps

Recycling left two removals, which I found by logging every file call that took over 4 ms, and every removal, during `BenchmarkFullLoad`. Each
ended within a millisecond of a bundle write or sync that had taken about as long:

| Removed | When | Took |
|---|---|---|
| A chapter of 28 MB | At every checkpoint, once retention runs | 6.0 to 7.1 ms |
| A segment that later ones had outgrown, of 64 and 128 MiB | While the rate or the history grows | 15 and 32 ms |

I had suspected others. Creating, allocating and renaming files, and syncing the folder, hardly ever showed. Taking the snapshot, the only part of
a checkpoint that runs on a loop, took 0.6 to 1.4 ms with 300 workers (7 and 9 ms in two samples of six, on a saturated machine), and encoding it 2 ms.

Chapters could be recycled too, but their sizes vary, and outgrown segments must go at some time. So both are now renamed and shortened 2 MiB at a
time. Three runs each, in turn, on a quiet machine at 390,000 events/s, in ms:

| | Bundle sync p99 | p99.9 | Worst | Vote sync worst |
|---|---|---|---|---|
| One removal | 3.0, 2.8, 2.8 | 7.1, 5.5, 7.4 | 10, 26, 20 | 12, 24, 19 |
| In steps | 2.9, 2.8, 3.1 | 5.4, 6.2, 6.2 | 8, 14, 13 | 7, 16, 10 |

Again the p99 stayed and the worst case fell, though the ranges overlap. I did not find what causes the stalls that are left. With a journal,
ext4 discards at its commits instead, so the gain there is unknown.

The allocation profile showed 391 MB of aligned buffers for 3.8 GB written. I took that for `sync.Pool` dropping the write buffer, and the log now
keeps one for good: 21 MB.

## A long run

Four brokers ran for 20 minutes at 8,000 events/s with churn, with a checkpoint every 8 MiB and 1 GiB kept, so about 1,200 chapters came and went.
One broker's resident memory was 311 MB after two minutes, 346 after eleven and 352 at the end. Its live heap was then 70 MB beside the collector's
floor, and 7 MB of that was the profiler's. Open files stayed near 138 and threads at 19. CPU a minute was between 70 and 134 s with no upward
trend, moving with the other work on the machine. This is the turnover of 12 minutes at full load, but not its rate.
