# One pace of blocks, and an idle broker that sleeps

This builds on [a cluster that is short of processors](short-of-processors.md).

## The problem

Blocks followed each other at once, until a timer that ran a hundred times a second on every broker found that the machine was full. Members' shares of
requests are for each block, so nothing bounded what a leader could give them. An idle broker used 12% of a core and wrote 120 KB a second.
Its profile had no hot spot: it was 3,500 thread switches a second, for timers, pings, reports and relays' statuses.

All figures are from short single runs on 8 cores of a machine that other work kept busy, unless stated. Counts are reliable, and times are rough.

## A fixed gap

| Gap, at 2,000 events/s from 14 producers | Blocks a second | A broker's cores | p50 / p99 in ms |
|---|---|---|---|
| By lateness, as it was | 64 | 0.76 | 38 / 65 |
| 1 ms | 80 | 0.77 | 35 / 61 |
| 10 ms | 93 | 0.73 | 26 / 58 |
| 15 ms | 63 | 0.75 | 32 / 67 |
| 20 ms | 48 | 0.80 | 30 / 82 |

I expected the cores to fall with the blocks. They did not: the 8 cores were full in every row, and batches and bundles took what blocks gave up.
With those paced too, a broker still used 0.78 of a core at 112 blocks a second, of which I reckon 3 ms a block from the profile. So on this machine the goal of 0.3
needs well under 50 blocks a second, and a p99 of 30 ms needs more. It is missed. The clearing scenario at 20,000/s on 8 cores collapsed at fixed gaps of
1, 10, 20 and 40 ms alike, before deliveries and batches had their new paces.

The least gap is 8 ms, since that is the margin that followers already gave any leader. I first wrote code that excused a leader its pause. With the code
taken out no test failed, so it went, and a hostile leader has no more time than before. At 10 ms, requests that came every 10 ms never made up a delay.

## A longer gap on a full machine

The earlier entry measured that a shared machine wants 25 to 35 ms between blocks, so a fixed gap would have given that up. I tried to do without the lateness of
timers, with a gap of four times the queueing in pings. It lost, on 32 cores of their own with the clearing scenario at 50,000/s, in three alternating runs of 10 s:

| Signal | Blocks a second | p99 in ms |
|---|---|---|
| Lateness (`5add73e`) | 26, 24, 26 | 195, 195, 147 |
| Queueing in pings (`67a453d`) | 44, 37, 52 | 225, 238, 215 |

As that entry had warned, a rule that follows queues needs them, and so keeps the machine full. So lateness stays as the input. It is now taken from the tick that a busy broker
has anyway, and has no timer of its own.

Followers take no proposal within 5 ms of the last. Any two heights share an honest voter, so that binds a hostile leader. In simulation, one that never paused made 600 blocks a
second without the rule, and at most 200 with it.

Reports rode with votes, which is too early when a pause follows. A broker now sends one just in time for the next proposal.

## With stores

A prototype with stores cut its median from 36 to between 24 and 28 ms with 4 ms between blocks, 3 between bundles and 5 between batches. I tried the same gaps on seven brokers without stores, at
5,000 events a second on one busy machine, in two alternating runs of 5 s each.

| Least gap | Blocks a second | Cores of the busiest broker | p50 in ms |
|---|---|---|---|
| 8 ms | 119, 120 | 0.96, 1.02 | 16.8, 14.7 |
| 4 ms | 206, 231 | 1.19, 1.32 | 15.2, 12.8 |

That is a quarter more processor time for 2 ms. The leader sets the gap for everyone, so it is halved only when every member lists stores.

## Idle

| An idle broker | Core | Thread switches a second | Written to disk a second |
|---|---|---|---|
| As it was | 12.2% | 3,470 | 120 KB |
| Agreement sleeps; a block every 400 ms; an empty block is synced with the next one's votes | 7.4% | 1,980 | 48 KB |
| And repair looks twice a second, and an idle relay gets one status a second | 3.4% | 890 | 41 KB |

The goals of 2% and 10 KB are missed. A block costs two syncs and about 20 KB, so 10 KB needs one every two seconds. But stopwatches stop one second past the last block, and
brokers take a gap of a second for an outage, so that would change the design of time. I left the tending of the data folder at ten times a second, because it frees space a little at a time
and measures rates by counting its turns.

I first let every decision wait for the next block's sync. The tests of `salvage` then lost the last events of a stopped cluster, so only empty blocks wait.

The pause also showed a waste in the vote log. A block of 510 KiB filled its file, and the votes that followed took another, so the reserve for votes held only eight such
blocks. A file now has room for the votes after its first frame.
