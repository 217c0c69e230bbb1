# The layout on disk

Payloads and votes go into recycled segments, and the index into one immutable chapter for each checkpoint. A start reads only what came after the last checkpoint.

## Recycled segments, and a seal after each vote

### The problem

A broker writes 410 MB/s of bundles and makes about 500 small syncs a second of votes, on one disk. Every append waits for one bundle sync and for
the vote syncs of a block, so the tail of both is in the p99.

All figures are from one 32-core EPYC VM with ext4, mounted with `discard` and **without a journal**, shared with other work (load average 5 to 120).
So they understate what metadata in the sync path costs on a usual ext4, which I could not measure.

### How a file gets its space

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

### Recycling against deleting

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

### Sizes

Fixed sizes cannot suit both a test cluster and 35 TB a day. I first grew files with the bytes kept. That fails for the vote log, which is trimmed
every few seconds and so would keep 256 KiB files at 15 MB/s. A file now doubles if the last one filled in under 0.8 s, and is also at least a
64th of what is kept. A test then showed the very first file counting as "filled at once", which doubled every store for nothing.

### Torn or damaged?

If a torn tail is taken for damage, a power loss of all seven marks every broker, and nobody is left to order a rejoin. If damage is taken for a
torn tail, a broker forgets a vote. Options, on paper:

1. **A checksum in every sector.** Tells a flipped bit from a missing sector, but not a lost sector from an unwritten one.
2. **A second, synced record of the synced length.** Exact, at twice the syncs.
3. **An unsynced seal after each sync.** It survives any kill, and reaches the disk with ordinary write-back. It is wrong only when a power loss
   takes the seal and that same last frame is also damaged. Chosen.

### What the simulator found

After a failed sync the broker stopped, restarted, read its last frames back from the page cache, synced, and reported them. Linux marks the pages
of a failed sync clean, so that second sync wrote nothing, and a later power loss took the frames. I had thought only of a kill. Recovery now writes
the tail again before it syncs.

### Restart

Opening a folder reads the bundles since the last checkpoint. With 512 MB of them that took 1.9 and 1.2 s, one 256 KiB read at a time, and 0.96 and
0.95 s once the scan hinted 8 MiB ahead (runs taken in turn). [Restarting quickly](#restarting-quickly) replaced that.

### Freeing space in steps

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

### A long run

Four brokers ran for 20 minutes at 8,000 events/s with churn, with a checkpoint every 8 MiB and 1 GiB kept, so about 1,200 chapters came and went.
One broker's resident memory was 311 MB after two minutes, 346 after eleven and 352 at the end. Its live heap was then 70 MB beside the collector's
floor, and 7 MB of that was the profiler's. Open files stayed near 138 and threads at 19. CPU a minute was between 70 and 134 s with no upward
trend, moving with the other work on the machine. This is the turnover of 12 minutes at full load, but not its rate.

## A lane index that is the same on every broker

### The problem

Bundles are written in order of arrival, which differs between brokers, and one lane has about one event in each 512 KB of them. The index must
find any offset among 35 TB without memory that grows with it, survive damage, and be copied to an empty broker from peers that may lie.

### Options (on paper)

1. **An LSM library keyed by lane and offset.** 400,000 inserts a second, compaction beside the vote log's syncs, goroutines that the simulator
   cannot replay, and nothing that a peer could prove.
2. **Rebuild by executing old blocks.** Needs every block kept for as long as its events, and an old state to start from.
3. **One immutable chapter for each checkpoint,** naming bundles by hash, with local places in a file apart. It is written once, in order, and its
   hash is in the checkpoint's. Chosen.

A row could hold the lane's running hash only every 32 events, for 25 bytes an event in place of 56. But then a read starts up to 31 events early,
which is 31 MB with the largest events. With a hash in every row, a read of any range checks the events and their rows against each other, and the
same code serves memory and disk. The price is 5.5% more bytes with 1 KB events, and 44% with 100-byte ones.

Memory does grow, by about 100 bytes for each GiB kept, for the names of chapters and segments.

### Prefetching

`BenchmarkReplay`: a million 1 KiB events in 512 lanes, none in the page cache, four readers. Events a second, one run each, on a busy machine:

| | One lane | All lanes |
|---|---|---|
| One `pread` an event | 13,000 | 133,000 |
| Hint each event's own pages first | 61,000 | 331,000 |
| Hint the whole 128 KiB around every event | 17,000 | 582,000 |
| Own pages, and the whole 128 KiB at its third read | 50,000 | 531,000 |

My first design was to prefetch whole bundles. That is the third row: best for all lanes, and more than three times slower for one. Counting reads of each zone
gets nearly the best of both without knowing who reads what.

### A mistake

A pull for a bundle that is already filed searched the last eight chapters' tables row by row. That is harmless for an honest peer, and 136,000
comparisons for each made-up hash from a hostile one. Each table now gets a sorted index when it is first searched.

## Restarting quickly

### The problem

After all seven brokers were killed, the first acknowledgement came 3.3 s after their restart, against a goal of 2 s. I guessed at timers: the
rejoin's period, the dial back-off, the three timeouts before a broker trusts its log. None of them mattered much.

I logged each step of a start, with the process's CPU time and the bytes that it had read. The load was 50,000 events/s on one shared machine, with
a load average near 50, and the kill fell just before a checkpoint. One broker, in the run that took 4.3 s:

| Until | At | CPU so far | Read |
|---|---|---|---|
| Bundles since the checkpoint scanned | 1.2 s | 2.0 s | 255 MB |
| Vote log replayed | 2.1 s | 4.2 s | 305 MB |
| Voting | 2.5 s | 5.2 s | 353 MB |
| All executed again, and serving | 4.0 s | 8.6 s | 553 MB |

So it was work, not waiting. A profile of all seven showed where it went.

### What I changed

1. **TLS handshakes were 28% of the CPU.** The port accepted callers while the folder was being read, shook hands, and refused them since no
   channel was served yet. Each called again within 250 ms. Callers now stay in the kernel's queue until the broker has started. Closing them at
   once would be as cheap, but they would then sit out a back-off. The price is that a starting broker looks frozen, not down.
2. **The same bundles were read twice**, through the page cache by the scan, and past it by the replay. The scan now reads directly, in steps of up to
   8 MiB, and keeps what it read until the replay takes it.
3. **There was up to 256 MiB to replay at any rate.** The first two changes cut the CPU before the end of the scan from 2.0 to 0.4 s, and the run
   only to 3.7 s: seven scans of 255 MB take the one disk 1.2 s, and execution has one thread. A checkpoint now also falls after a second, if that
   leaves over a quarter of `checkpoint_bytes`. The run then took 1.1 s.

Lowering `checkpoint_bytes` would have done the same, with seven checkpoints a second at full load. The new rule changes nothing there. Below about
250,000 events/s it makes up to four times as many chapters, so a read of one old lane opens more files.

I did not skip the signature checks on the broker's own logged blocks. After the third change that whole step takes under 0.1 s, which does not pay for a
second, trusting way to open a block.

### Measured

On a quiet machine, three runs each, in turn:

| | First acknowledgement, s | p99 at 100,000/s with no fault, ms |
|---|---|---|
| Changes 1 and 2 | 2.66, 0.40, 0.40 | 102, 74, 106 |
| All three | 0.48, 0.41, 0.30 | 69, 83, 90 |

The scenario's kill, at 10 s, falls almost exactly on the second 256 MiB, so the first row shows the worst phase once and the best twice. It is a
lucky moment for the new rule too. Kills at 8.9 and 9.6 s gave 1.3 and 1.2 s, on the shared machine at a load average of 70. More checkpoints did
not raise the p99.

### History, and a full disk

A start reads only the names of old files. With 90,000 of them, as for 10 TB, it took 0.80 s, half of it in `Sscanf` on names of other kinds. A test
of the prefix brought that to 0.54 to 0.62 s. The names were cached; a cold listing is not measured.

I filled one broker's own 5 GiB ext4 volume under load. It stopped storing at exactly the 1 GiB reserve, and went on voting and executing while its
gap grew. Stopped or killed in that state, it voted again in 0.1 s. Given room, it began to fill the gap, and stopped when it was low again. It
then warned that no peer had supplied the history, which named the wrong cause; it no longer does.

### No scrub of checkpoints

A pass of the scrub takes hours a terabyte, and a checkpoint is replaced within a minute, so a scrub would almost never look at the one that a start
goes on to need. Each is checked when it is read, and there are two older ones and the peers' to fall back on.

### Writes that were refused

A restart looks for the next frame up to 32 MiB past the last. A write claims its room first, and a file system that copies on write can refuse it even inside an allocated file.
In a test, 40 refused writes of 1 MiB left a hole that hid the next synced bundle after a power loss.

Giving the room back would be unsafe, since a checkpoint may already name a place past it as where to start scanning. Scanning every segment to its end would slow each start.
So the log goes on to a new segment once 16 MiB have been refused in one.
