# Deliveries take turns by block height

This replaces the rule of [delivery pacing](delivery-pacing.md) and the tick of [spacing by delay](flow-of-appends.md#batches-bundles-and-deliveries-are-spaced-by-the-clusters-own-delay).

## The problem

A worker got a frame once a tick, at twice the time between blocks, and by the wall clock so that its three sources would send together.
On virtual machines at 400,000 events/s that was a 30 ms tick, and p99 pays for nearly a whole one. Nor did the sources send together: clocks
differed by up to 19 ms, and each broker measured its own tick. A worker then waits for the latest of three turns.

| At 400,000/s, on separate machines, one run each | p50 / p99 |
|---|---|
| A tick of two blocks | 86 / 200 |
| A tick of 0.7 blocks and at least 10 ms, with batches and bundles closer too | 58 / 100 |

## Options

1. **Make the ticks agree.** Count blocks by block time, which is replicated, and round the tick to three binary digits. I built this first. It does
   nothing about clocks, which I had wrongly taken to be within a millisecond.
2. **Let the worker name a tick and a phase.** Not built: it needs a clock offset for each connection, and more messages.
3. **Send everything as soon as a block is executed.** Tried before, and lost: the next votes wait behind the burst.
4. **Turns by height.** Events come only with blocks, so a turn between two blocks gains nothing. Each consumer gets its frame at a fixed
   offset after a block is executed, in the same order at every broker. When that is too many frames, it gets every k-th block. Chosen.

With 130 workers the last frame leaves 6.5 ms after the block. If blocks stop before a consumer's turn, a timer sends what is due.

## Fewer messages that are not deliveries

Counting showed as many small messages as frames. Each is a packet, and on those machines the packets that a broker handles set the time of every hop.

| Kind | Before | Now |
|---|---|---|
| Statuses | Four a second to every consumer | On deliveries, or every 750 ms |
| Heartbeats | Every 500 ms, for a lease of 2 s | Every 900 ms, for 2.4 s. An answer may still be 1.5 s late |
| Commits, of 20 messages and 34 signature checks each | Every 500 ms | At most 400 a second from a group: every 750 ms with 300 workers |
| Credit | For each 512 KiB of a lane | With receipts, or for each MiB |

I first made it 800 ms for every group, and the figures below are of that. A kill repeats what is uncommitted, and with 14 workers that reached p99.
A commit each second would have been cheaper still, but a broker's cache holds only 1.2 s of full load, and a new source must resend what is uncommitted.
Rarer statuses made workers balance on loads from before they had subscribed, which a test caught. They now wait a second.

## Figures

One quiet 32-core machine, the clearing scenario at 100,000/s for 15 s, three alternating runs. Both sides are `12e6cbf`, one with the earlier
delivery code. That is before credit moved, and includes [key tables](checking-every-signature.md) and [cheaper spares](choosing-sources.md#a-spare-starts-at-the-first-unverified-event).

| | Before | After |
|---|---|---|
| p50 | 106, 100, 118 | 85, 90, 93 |
| p99 | 246, 205, 228 | 197, 233, 233 |
| Acknowledgements' p99 | 197, 177, 197 | 182, 213, 213 |
| Frames in a run | 327,000 to 357,000 | 631,000 to 655,000 |
| Statuses sent alone | 219,000 | 55,000 |
| Vouchers | 27,900 | 17,800 |
| Brokers' CPU seconds on requests | 11.4 to 12.5 | 6.1 to 6.8 |
| CPU seconds in all | 524 to 556 | 529 to 533 |

Twice the frames cost no more processor, and the median event now reaches its worker before its producer has the acknowledgement. But p99 did not move:
that machine is short of processors, and nearly all of the tail is there by the time a block is executed.
