# The eighth rules at full size

The shape is [the seventh's](seventh-at-full-size.md), with 268 shared virtual machines. Only runs on one cluster can be compared.

## The questions

One machine has no links to fill, and cannot carry the load.

1. Which links fill first as the load rises, with and without liars? How many bytes and packets does each role send to each other? How long does the build with the ration take to get level after a loss of power?
2. Do the cures that the simulator favours hold on real links: three copies, the race, backlogs that are gathered only where wanted, even stores, fewer pulls and a window for appends? Is a standby worth its sibling traffic? What breaks on the worst day?
3. With the cures in their last form, which goals hold, in turn with `0b27131f`?

## The first cluster: stores' links are the wall

It ran `501efc81`, once for each row, with 31 to 41 cores stolen. No run lost an event or a lane. Latencies are p50 / p99 in ms.

| Run | Result |
|---|---|
| 400,000 events/s | 51 / 73. The limit for that run was 22 / 29, so 2.3 and 2.5 times. The first second's p99 was 152, and 72 to 160 in the other runs |
| A ramp, with no liar | 600,000/s had a p99 of about 100. Of 800,000 it delivered 750,000, and of 1,200,000 about 870,000 |
| `ramp-liars.toml` | 600,000/s had a p99 of 0.1 to 1.3 s. Past that it delivered about 660,000, and for four seconds only 397,000 to 461,000. The group's backlog reached 1.7 million |
| `power.toml` | **It failed,** since it was usual only after 14.5 s. Delivery came back 2.5 s after the first acknowledgement, and then ran at 550,000 to 770,000/s |

### Bytes and packets, by kind

Each machine read its sockets' counters every two seconds. These are the mean machine's, for each second at 400,000 events/s.

| From | To | MB | Packets with data | Bare acknowledgements that came back |
|---|---|---|---|---|
| A producers' machine | Relays | 22.5 | 914 | 392 |
| A relay | Stores | 106.5 | 2,136 | 793 |
| A store | Its siblings | 37.0 | 1,055 | 438 |
| | Workers | 46.0 | 3,480 | 1,792 |
| | Its voter | 3.5 | 760 | 246 |
| | Relays | 0.5 | 361 | 53 |
| | Other members' stores | 1.2 | 70 | 159 |
| A voter | Its stores | 9.7 | 3,613 | 778 |
| | Other voters | 3.5 | 1,747 | 425 |
| | Workers | 0.2 | 737 | 738 |

### The roofline

An event is 1.065 KB on the wire. A store's machine carried at most 470 to 600 MB/s, in and out together, and at most 300 outward. Near that its tunnel queued, round trips to it took 30 to 120 ms, and packets were lost, while a third of its processors was idle. A relay sent up to 326 MB/s.

| Link | Copies of each event, at the least | At 500 MB/s a store, and 300 a relay |
|---|---|---|
| 28 relays, outward | 7 | 1,130,000 events/s |
| 42 stores, with no liar | 7 in, 3 to workers, and 2.5 between siblings, which count twice | 1,310,000 |
| 30 honest stores, beside two liars | 5 in, and the same | 1,080,000 |

Those need perfectly even loads. What stores really sent was nearly twice the least, and the waste grew just when links filled:

| A store's MB/s | From relays | To workers | To siblings, and five sixths of the last | Pulled by other members | Out in all | The least |
|---|---|---|---|---|---|---|
| 400,000/s | 71 | 46 | 37, 38 | 1.2 | 88 | 59 |
| 600,000/s | 105 | 73 | 60, 60 | 1.7 | 140 | 89 |
| 750,000/s | 118 | 91 | 97, 76 | 9 | 204 | 111 |
| 870,000/s | 142 | 91 | 93, 76 | 13.5 | 205 | 129 |
| Beside liars, 680,000/s | 111 | 65 | 87, 54 | 14.6 | 173 | 100 |

Loads were far from even, too. One member's stores took between 34 and 222 MB/s from relays, and streams moved between stores 700 times in a run.

**A wrong guess.** I had taken the busiest member's four relays for the wall. But producers spread over all 28, which sent 111 to 218 MB/s each at 750,000 events/s.

### Where the time went at 400,000 events/s

| Since the relay | Half of the members | A quorum | The last | Who was last |
|---|---|---|---|---|
| It has reached a store | 4.6 / 8.2 | 5.2 / 9.3 | 7.4 / 30 | One store, for 7% |
| It is on disk | 9.4 / 14 | 10.3 / 17 | 15 / 74 | One store, for 11% |
| The voter knows that | 11 / 17 | 12 / 20 | 19 / 82 | That store's member, for 24% |
| Its block is proposed | 24 / 35 | 24 / 36 | 26 / 39 | One voter, for 37% |
| It is decided | 31 / 43 | 31 / 43 | 32 / 46 | The same, for 32% |
| It is executed | 31 / 44 | 32 / 44 | 35 / 58 | One voter, for 27% |
| A worker has three copies | | | 39 / 55 | |

The mean event had waited 6.7 ms in its producer, and 0.8 at its relay. A store's write and sync took about 2.4 ms, and a bundle mostly waited for the one before.

## The second cluster: every cure at once, and three taken out in turn

It ran `adf0dc5c`, which merged the first forms of all the cures, with 55 to 66 cores stolen. That commit is in the history, and not in the tree. Each figure is one run, and no run lost an event or a lane.

| Run | Result |
|---|---|
| 400,000 events/s | 45 / 82, against a limit of 25 / 40. The first two seconds had a p99 of 553 and 384 |
| The same with no standby | 50 / 99. It saved a fifth of the siblings' bytes, and nothing at the wall |
| A ramp, with no liar | 800,000/s held, and the peak was about 980,000 |
| `ramp-liars.toml` | About 760,000/s at the wall, and never under 644,000 there. The group's backlog reached 970,000 |
| `worst.toml` | **All 64 million events were acknowledged and delivered, with no lane lost, for the first time. It still failed,** since it drained at only 550,000 to 650,000/s. It was usual 18 s after the rush, and not within 20 s of the freeze or the kill |

`power.toml` then ran four times:

| Build, in this order | Handled a second, while behind | Usual after |
|---|---|---|
| Every cure | 380,000 to 580,000 for six seconds, and then 700,000 | 17.2 s |
| `501efc81` | About 445,000 | **Never.** 450,000 events were undelivered at the end |
| Every cure but the ration | 15,000 to 224,000 for three seconds, and then about 700,000. The backlog reached 2 million | 15.6 s |
| Every cure but the evening of homes | About 700,000 from the first second | **11.7 s** |

Two stores' machines were reported to lack some links after the last run, and I do not know since when.

- **The evening of homes had won in the simulator, and lost here.** It moved workers 2,657 times in that run, since it chased their changes of source. [It was taken out](even-stores.md).
- **The ration dived just after an outage,** to 27,000 events/s, since it went by commits and there had been none.
- **Workers swapped sources 2.3 times a second each.** At 800,000/s that brought the copies back up to 4.6, since a swap bought a second copy of what was already on its way.
- The first second was as bad with `501efc81`, at 707. So the hosts decided that.

## The third cluster: which goals hold

It ran `18ac5287`, and `0b27131f` in turn where a row says so. Hosts were more crowded still, with 71 to 110 cores stolen. Each figure is one run. No run lost an event or a lane. Two later changes missed it: the ration's ignoring of what slow workers read ahead, and the ranking of sources that keep a voucher.

| Case | Goal | Result | `0b27131f` |
|---|---|---|---|
| `brief-day.toml` | It passes, and is usual in 10 s | **It passed,** at just 10 s | |
| `power.toml`, twice | The same | **Missed:** 13.9 and 15.0 s. The outages lasted 6.5 and 6.4 s | 19.8 s, between the two |
| `worst.toml` | It passes, and is level in 20 s after each upset | Level 17, 9 and 18 s after the rush, the freeze and the kill, with all 64 million delivered. **It failed** on the check of hostile workers, since 349 lanes were late after the rush. They had held none of those | |
| `ramp-liars.toml` | Delivery stays above 90% of its peak, and the group within 3 s | **Missed.** It averaged 780,000/s over 17 s, but single seconds had 500,000 to 1,120,000. The backlog reached 1.45 million, which is about 2 s. It failed the same check | |
| The highest rate with no liar | 1,000,000/s | **Missed narrowly.** 800,000 held, and it averaged 966,000 over nine seconds | |
| The same beside two liars | 800,000/s | **Missed narrowly,** at 780,000 | |
| p50 and p99 at 400,000/s | Twice the limit, which was 23 / 36 | 45 / 77, so 2.0 and **2.1** times | |
| The middle second's p99 beside two liars | Twice the limit, which was 44 | **About 155, or 3.5 times,** with 110 cores stolen | About 135, with 94 stolen |
| The first second's p99 | Twice the usual | **1.4 to 3 times,** at 110 to 315 | 594 and 276 |

**The main job's own number got worse in that pair.** Over 28 s beside two liars it had 60 / 686, where `0b27131f` had 74 / 264. Hostile workers' lanes set that p99, and [they now keep a lane](notice.md) for 9.5 s where they kept it for 6.9. The other lanes had 163, against 223.

At 800,000/s a store sent its workers 82 MB/s and its siblings 70. On the first cluster it had sent 91 and 97, at 750,000. Pulls fell from 9 MB/s to 3.

### Where the time goes now, at 400,000 events/s

| Since the relay | Half of the members | A quorum | The last | Who was last |
|---|---|---|---|---|
| It has reached a store | 3.3 / 7.9 | 3.8 / 8.8 | 6.2 / 47 | One store, for 10% |
| It is on disk | 6.5 / 12 | 7.5 / 15 | 13 / 57 | The same, for 12% |
| The voter knows that | 8.6 / 15 | 9.8 / 19 | 17 / 68 | One member, for 22% |
| Its block is proposed | 21 / 35 | 22 / 35 | 24 / 54 | One voter, for 51% |
| It is decided | 27 / 43 | 28 / 44 | 30 / 61 | The same, for 51% |
| It is executed | 28 / 44 | 28 / 44 | 33 / 80 | The same, for 35% |
| A worker has three copies | | | 37 / 61 | |

The mean event had waited 5.1 ms in its producer, and 1.9 at its relay. The limit is counted [as before](where-time-goes.md#the-seventh-release-at-full-size). This is the middle machine's time in percent, with the highest in brackets:

| Machines | Computing | In the kernel, mostly sending | Stolen | Idle | In / out, MB/s | Disk busy |
|---|---|---|---|---|---|---|
| Producers | 11 | 11 | 5 (65) | 72 | 1 / 21 | |
| Relays | 9 | 18 | 2 (53) | 64 | 15 / 99 (207) | |
| Stores | 13 | 26 | 5 (60) | 54 | 116 / 82 (131) | 27 (35) |
| Voters | 16 | 21 | 9 (23) | 53 | 26 / 14 | 11 |
| Workers | 7 | 12 | 2 (54) | 80 | 8 / 0 | |

## On one machine

`daba16eb` had most of the cures, and ran in turn with `0b27131f` on a quiet machine of 32 cores. Runs lasted 9 to 12 s, and the last had [the command for eight cores](short-of-processors.md#the-main-job-on-eight-cores).

| Case | `daba16eb` | `0b27131f` |
|---|---|---|
| 110,000/s: p99 | 72, 93, 77 | 96, 75, 83 |
| Its µs an event | 146, 158, 151 | 169, 156, 160 |
| `with-stores.toml`: p99 | 38, 37, 38 | 37, 36, 39 |
| Its µs an event | 273, 271, 277 | 297, 284, 298 |
| Eight cores: handled, of acknowledged | 0.92, **0.75, 0.77** | 0.09, 0.60, 0.64 |
| Its lanes lost | **17, 22, 11** | 43, 8, 15 |

## What stands in the way

- **Five sixths of each copy still crosses between a member's stores,** and counts at both ends. That is a third of a store's bytes with no liar. Without it the roofline would be half as high again, but stores would have to hold lanes and not streams, which needs another format.
- **Loads are uneven.** At the wall the busiest store sent its workers twice what the mean one did. Evening them out by moving workers made recovery slower.
- **An outage's arithmetic.** To be level 10 s after an outage of 6.5 s, with a second to start, delivery must average 690,000/s beside liars. It averaged 640,000 and 720,000 once it had started, and the last lanes then took another 2 to 4 s.
- **The wait for a block** is 12 of the typical event's 45 ms, and [quicker reports cost more frames than they save](reports-in-time.md).
- **Beside two liars a worker needs three of five members,** so a slow store at each of three sets the tail. The mean wait for the third copy was 17 ms there, against 5.
- No packets were saved. The shorter beat added some.
