# A lane index that is the same on every broker

## The problem

Bundles are written in order of arrival, which differs between brokers, and one lane has about one event in each 512 KB of them. The index must
find any offset among 35 TB without memory that grows with it, survive damage, and be copied to an empty broker from peers that may lie.

## Options (on paper)

1. **An LSM library keyed by lane and offset.** 400,000 inserts a second, compaction beside the vote log's syncs, goroutines that the simulator
   cannot replay, and nothing that a peer could prove.
2. **Rebuild by executing old blocks.** Needs every block kept for as long as its events, and an old state to start from.
3. **One immutable chapter for each checkpoint,** naming bundles by hash, with local places in a file apart. It is written once, in order, and its
   hash is in the checkpoint's. Chosen.

A row could hold the lane's running hash only every 32 events, for 25 bytes an event in place of 56. But then a read starts up to 31 events early,
which is 31 MB with the largest events. With a hash in every row, a read of any range checks the events and their rows against each other, and the
same code serves memory and disk. The price is 5.5% more bytes with 1 KB events, and 44% with 100-byte ones.

Memory does grow, by about 100 bytes for each GiB kept, for the names of chapters and segments.

## Prefetching

`BenchmarkReplay`: a million 1 KiB events in 512 lanes, none in the page cache, four readers. Events a second, one run each, on a busy machine:

| | One lane | All lanes |
|---|---|---|
| One `pread` an event | 13,000 | 133,000 |
| Hint each event's own pages first | 61,000 | 331,000 |
| Hint the whole 128 KiB around every event | 17,000 | 582,000 |
| Own pages, and the whole 128 KiB at its third read | 50,000 | 531,000 |

The plan was to prefetch whole bundles. That is the third row: best for all lanes, and more than three times slower for one. Counting reads of each zone
gets nearly the best of both without knowing who reads what.

## A mistake

A pull for a bundle that is already filed searched the last eight chapters' tables row by row. That is harmless for an honest peer, and 136,000
comparisons for each made-up hash from a hostile one. Each table now gets a sorted index when it is first searched.
