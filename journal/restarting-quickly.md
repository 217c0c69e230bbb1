# Restarting quickly

## The problem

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

## What I changed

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

## Measured

On a quiet machine, three runs each, in turn:

| | First acknowledgement, s | p99 at 100,000/s with no fault, ms |
|---|---|---|
| Changes 1 and 2 | 2.66, 0.40, 0.40 | 102, 74, 106 |
| All three | 0.48, 0.41, 0.30 | 69, 83, 90 |

The scenario's kill, at 10 s, falls almost exactly on the second 256 MiB, so the first row shows the worst phase once and the best twice. It is a
lucky moment for the new rule too. Kills at 8.9 and 9.6 s gave 1.3 and 1.2 s, on the shared machine at a load average of 70. More checkpoints did
not raise the p99.

## History, and a full disk

A start reads only the names of old files. With 90,000 of them, as for 10 TB, it took 0.80 s, half of it in `Sscanf` on names of other kinds. A test
of the prefix brought that to 0.54 to 0.62 s. The names were cached; a cold listing is not measured.

I filled one broker's own 5 GiB ext4 volume under load. It stopped storing at exactly the 1 GiB reserve, and went on voting and executing while its
gap grew. Stopped or killed in that state, it voted again in 0.1 s. Given room, it began to fill the gap, and stopped when it was low again. It
then warned that no peer had supplied the history, which named the wrong cause; it no longer does.

## No scrub of checkpoints

A pass of the scrub takes hours a terabyte, and a checkpoint is replaced within a minute, so a scrub would almost never look at the one that a start
goes on to need. Each is checked when it is read, and there are two older ones and the peers' to fall back on.
