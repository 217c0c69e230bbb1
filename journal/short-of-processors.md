# A cluster that is short of processors must leave some idle

## The problem

On one 32-core machine the p99 was 200 to 400 ms at 100,000 events/s. Even at 10,000/s the 21 servers took 15 cores.
So events were not the cost. Blocks follow each other at once, deliveries follow blocks, and batches follow the trip. Each stage speeds up until
something queues, so whatever one saves, the others spend. With [shared proofs](shared-proofs.md) the machine was as full as before.

All figures are p50 / p99 in ms from single runs of 10 s, on an otherwise idle machine. Equal runs differ by half in p99 when it is full.

## Fixed paces, to see what there was to gain

| At 100,000/s (`c3d2fea`) | Blocks a second | p50 / p99 |
|---|---|---|
| As it was | 43 | 106 / 471 |
| Batches 20 ms apart | 54 | 88 / 220 |
| And deliveries 30 ms apart | 86 | 67 / 124 |
| Batches, deliveries and reports 30 ms apart | 129 | 79 / 136 |

I expected wider reports to mean fewer blocks. Workers' commits kept the leader busy, and the freed time went into 129 blocks a second. Brokers
used 1.8 to 2.1 cores in every row. So the block is the thing to space: deliveries, roots and votes all follow it, and waiting for it replaces waiting for a turn.

| At 100,000/s (`21f1184`): batches, blocks | p50 / p99 |
|---|---|
| Neither fixed | 101 / 338 |
| 15, 18 ms | 72 / 150 |
| 12, 25 ms | 78 / 138 |
| 20, 25 ms | 79 / 124 |
| 12, 35 ms | 75 / 133 |
| 20, 35 ms | 70 / 104 |

## Which signal

Separate machines want 5 ms and 10 ms, so nothing fixed will do. Queueing cannot choose either. A trip takes 30 ms on full links, where the quick
pace is right, and about as long on a shared machine at its best. A rule that follows queues also needs them, and so keeps the machine full.

Timers do tell the two apart. On its own machine at 400,000/s a broker's ran 1.1 to 3 ms late at p99. On a shared one, with other work too, they ran 15 to 100 ms late.
The spacing is a multiple of the mean lateness past 1.5 ms:

| Multiple (`21f1184`) | 100,000/s | 150,000/s |
|---|---|---|
| 0 | 101 / 338 | 118 / 310 |
| 40 | 77 / 157 | |
| 100 | 76 / 137, 71 / 132 | 88 / 155 |
| 250 | 72 / 111 | |

I had guessed 40. The best state has hardly any late timers, so the multiple must be high, and then the first version was too jumpy. Each leader and relay went by
its own timers. One pause of 8 ms would have slowed blocks for a second, and two-core relays on their own machines run as late as the shared
machine at its best. Now brokers exchange their lateness, everyone goes by the median, and the first 40 µs count for nothing.

Followers allow the leader no time for its pause, so a hostile one gains nothing. I first bounded it by the delay of the leader's quorum. Two liars
that looked slow only to the leader could then have it deposed, so the bound is from the f+1 fastest.

## The version kept (`16f6e70`)

| Multiple | 100,000/s | 150,000/s |
|---|---|---|
| 0 | 97 / 223, 88 / 251 | |
| 500 (kept) | 102 / 261, 83 / 149, 70 / 117 | 110 / 655, 88 / 146 |
| 1,500 | 79 / 137, 76 / 119 | 106 / 184 |

The host was busy with other tenants during the first figure of each cell, and nearly idle only during the last ones for 0 and 500. 1,500 won
its three pairs, but always ran second, and 500 did as well on the idle host. I kept the lower one, which does less harm if a separate machine
ever passes the threshold. At 400,000/s on separate machines the shortage was zero.

With 500, events of 100 B at 400,000/s had 97 / 174, and of 3 KB at 50,000/s 70 / 111. A burst from 75,000 to 150,000/s had 79 / 143.

One machine still misses its goals: 40 ms at 100,000/s, 100 at 150,000/s, and holding 200,000/s, where a tenth was never acknowledged in time. With 510 clients
that each check their own signatures, the pace that it can afford costs some 55 ms of waiting at worst.
