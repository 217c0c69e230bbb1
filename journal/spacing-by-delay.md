# Batches, bundles and deliveries are spaced by the cluster's own delay

## The problem

The baseline (`853549b`) ran the clearing scenario on 35 virtual machines at about 280,000 events/s, with latency growing without
end. At 200,000/s it held, at 62 / 102 ms (p50 / p99). On one busy 32-core machine, 50,000/s took every core.

Temporary timers in every stage, at 200,000/s, gave these medians:

| Stage | ms |
|---|---|
| A bundle arrives, until it is synced | 2.4 |
| One vote's sync | 1.1 |
| One block | 16 |
| A bundle arrives, until it is ordered | 33 |
| Executing a block | 5 to 6 |

Three syncs explain 3 ms of a 16 ms block. The rest was the network: these machines pass all traffic through one tunnel, and a vote waits
behind every packet before it. A plain TLS ping between two brokers took 3.0 / 8.8 ms under our load, against 1 ms idle. So the cost to cut was
the number of messages, and the profile agreed: it was flat, and most of it was paid for each message, not for each byte.

## What was tried, in order

Each row is one run of 12 to 16 s. The machines' speed changed from minute to minute, so only rows of one table compare.

| At 200,000/s | p50 / p99 | Blocks a second |
|---|---|---|
| Baseline | 62 / 102 | 62 |
| Fresh reports to the leader only, commits every 500 ms and not 200, deliveries never in one burst | 47 / 86 | 87 |

The burst was our own doing. A consumer that had had nothing for two ticks was served at once. Blocks were more than two ticks apart, so
*every* consumer was, at the very moment that the next proposal went out.

Then the fixed pace (5 ms batches, 2 ms bundles, 8 ms ticks) gave way to parts of the time that a relay waits for a result:

| At 250,000/s | Batches, bundles a trip | p50 / p99 |
|---|---|---|
| Faster, and ticks of half a block | 8, 14 | 58 / 97 |
| First guess | 4, 8 | 49 / 88 |
| Slower, one disk write at a time, reports 2 ms apart (chosen) | 3, 4 | 45 / 71 |
| First guess, with TCP's CUBIC in place of BBR | 4, 8 | 49 / 80 |

I expected the faster pace to win, since it waits less. It lost even at the median: each message saved shortens all seven hops.
I also suspected BBR of pacing our small votes. It made no difference that I could tell from noise.

Fixed against following, at 400,000/s on the first machines: 255,000/s delivered with the fixed pace, 358,000/s with the following one.
The fixed pace is the baseline's, and the first following one is `909a9a0`'s rule.

## Later corrections

- **The cap.** Spacing stopped at 20 ms, for the sake of distant sites. A machine that is short of processors then stayed short: p99 583 ms at
  50,000/s on a quiet 32-core machine. Now only the part that distance explains is capped low, and the part due to queueing may reach 80 ms.
- **5,000 producers** start with no pace, since a relay tells it only with an answer. Their first second of one-event batches stalled their
  relays, they all moved, and p99 stayed at 3 to 7 s. A producer now spaces batches by half of how overdue its oldest one is.
- **3,000 workers** made each broker send 64,000 frames and 12,000 statuses a second, and probe every idle connection each second: 30,000
  packets a second with no load at all. The tick may now reach 100 ms, statuses take turns, and idle request connections are probed every 30 s.
- **Vouchers** were a quarter of a block's execution, on the one serial loop. They are now checked when the request arrives.
- A larger garbage-collection target on brokers (300%) was worse, 573 / 4,055 ms against 78 / 160: touching fresh memory is slow on these machines.
  Relays and clients, which keep a few megabytes, collected 20 times a second, and got a floor instead.

## Slower still: a trade-off

`4227b67` has the pace above. Its successor spaces batches by half a trip and bundles by a third, and ticks at twice the time between blocks.

| p50 / p99 | `4227b67` | Slower (kept) |
|---|---|---|
| One 32-core machine, 100,000/s, alternating | 200 / 1,413, 119 / 338, 113 / 266 | 110 / 251, 106 / 223, 95 / 192 |
| Separate machines, 150,000/s, alternating | 65 / 140, 65 / 108 | 70 / 128, and one run spoilt by a starved relay |

It wins every pair where processors are short, and costs about 5 ms of the median where they are not. I kept it, with a bound of 3 ms for each
producer so that small clusters do not pay. I am not sure of this one: on links with room to spare, the tighter pace is probably better, and
I had no such links left to try.

The spoilt run taught something else. In four runs one member's latency grew without end, and each time its relay was on a machine that had
lost 45% of its processor to other tenants. The rule that only silence counts against a relay had left producers no way off a slow one. They
now move among their own member's relays, by lot and with nothing resent.

## Not tried

Sending the next proposal when the leader locks, or before its own sync, would save one or two of about nine steps, and make more blocks.
Given that fewer messages won every comparison above, I did not expect a gain.

## Since then

The pace above was too slow where processors are free, and too quick where they are not. [Cheaper batches](shared-proofs.md) and
[a direct sign of shortage](short-of-processors.md) replaced it.

## Tuning again at 400,000 events/s

After [turns by height](turns-by-height.md), on separate machines, one run of 14 to 18 s each. Only rows of one group compare. p50 / p99 in ms:

| Group | Change | Result | Kept |
|---|---|---|---|
| First | None: batches at a fifth of a trip, and bundles at a tenth | 44 / 75 | Yes |
| | Both at a third | 50 / 92 | No |
| Second, on slower machines | None, run first and last | 83 / 333, 60 / 110 | |
| | Batches at an eighth | 63 / 123 | No |
| | Deliveries 25 µs apart, not 50 | 70 / 154 | No |
| | Checkpoints each GiB, not each 256 MiB | 66 / 119 | No |
| | CUBIC in place of BBR | 63 / 118 | No |
| | A spare source after 5 ms, not 20 | 55 / 101 | Yes |
| Third | None; the spare after 5 ms | 58 / 108; 60 / 100 | |

The two unchanged runs of the second group differ by more than any change did, so it shows only that none is a large gain. The quicker spare was best twice, and in the
third group cut the longest stall of a lane from 194 to 80 ms. One earlier round of these runs was worthless: I started a second cluster beside it, and two relays then failed to start.
