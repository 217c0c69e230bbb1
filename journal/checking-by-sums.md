# Checking every event without keeping any

## The problem

Three minutes at 400,000 events/s is 72 million events. Even 8 bytes for each, on both the producers'
and the workers' side, is over a gigabyte, and the records have to come off dozens of machines at about
a megabyte each. Sampling would have been easy, but one forged payment in millions is exactly what the
product promises to stop, so a checker that could miss it proves little.

## Options

These were weighed on paper; only the last was built.

- **Self-checking events** (a checksum and sequence number inside the value). This finds forgeries with
  no records at all, but not an event moved to another offset, nor two consumers that saw different
  orders, nor a wrong position in an acknowledgement.
- **Reading the log back at the end.** Retention holds five seconds of full load, and it would check a
  reader rather than what the workers were given.
- **A sum for each block of offsets, on both sides.** Addition does not care which producer, process or
  machine saw which event. It breaks on delivery at least once: after a kill, two workers hold
  overlapping parts of a block, and neither knows where the other stopped.
- **Running sums as equations.** Let P(x) be the sum of a lane's fingerprints below offset x. A
  producer's block says P(b) - P(a) = s, and so does any stretch that a worker got. A union-find with
  distances takes them all, and any equation that closes a cycle with the wrong sum is a violation.

The last needs the overlaps to end at offsets where both workers noted their sums. The new owner starts
at a commit, which is the end of one of the old owner's calls, so each tenure keeps its last 128 of
those. The old owner stopped at some event that was sent before the new owner's first call, so a new
tenure notes its sum after each such event, up to one block. The tests forge one event that only the
killed worker saw, and one that only its successor saw again, at block sizes of 1, 16 and 4,096.

With a block size of 1 the same code is exact, and can tell an event of unknown outcome from an invented
one. The simulator uses it that way, so there is one checker.

## What it came to

A 20 s run at 50,000 events/s left about 195 KB for each of four load processes, and matched all
999,048 events. Most of that is histograms and tenures, which do not grow with the rate.

I got one thing wrong. The first version kept the content hash of each event of unknown outcome, on
the guess that there would be few. An overloaded run on separate machines left 1.8 MB on a producers'
host after 20 s. The suspicion fell on the block size, but that record held 1,925 block sums and 185,129
such hashes. Those hashes cannot be used unless the block size is 1, so now only their number is kept.

Fingerprints are 32 bits and not cryptographic: the lab's liars do not aim at the checker.
