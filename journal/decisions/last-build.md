# The last build on one machine

The manual had mixed the figures of a dozen builds, so a reader could not tell what the product does today. It now gives one build, `34bc3224`, and [earlier figures](earlier-figures.md) have their own entry. This one has every run behind it, and those of the builds just before.

Each set below had a fresh AMD EPYC virtual machine of 32 cores, and compared runs took turns. One uncounted run came first on each machine, since new memory is slow to touch. Figures are p50 / p99 in ms. "Stolen" is the cores that the host took. No run of these builds or of `00f8e015` broke a promise or lost a lane.

## The commands

Each is `tallylab run scenarios/NAME.toml --json --duration 10s --set setup=7s --set drain=2s --set settings.retention_bytes=512MiB`, with these changes.

| Run | Scenario | Changes |
|---|---|---|
| A rate | `clearing`, `two-topics` | `--rate`. In memory, `TMPDIR=/dev/shm` |
| Stores | `with-stores` | |
| Liars | `with-stores` | `setup=4s`, `liars=[{broker=5,at="1s",lies=["forge","withhold","equivocate"]},{broker=6,at="1s",lies=["reorder","call-silent"]}]` |
| Liars and slow stores | `with-stores` | Those, 14 s, and `faults=[{at="3s",do="slow",targets=["store-1-0","store-2-1","store-3-0"],frozen="75ms",every="100ms"}]` |
| Four sites | `four-sites` | `setup=4s`, except on the crowded host |
| Slow machines | `faults/slow-machines` | 20 s, `setup=4s`, `drain=8s` |
| A lost site | `faults/site-lost` | 16 s, `setup=4s`, `drain=6s`, its own retention, and `faults=[{at="6s",do="silence",targets=["leader"],for="6s"}]` |
| The gateway | `kafka` | `setup=4s`, `warm_up=3s`. For the Go client, `cluster.gateway=false` |
| 13 voters | `clearing` | 40,000/s for 13 s, `setup=10s`, `cluster.brokers=13`, `cluster.relays=13`, `load.shares=[]`. From 5 s, brokers 9 and 11 lie as the first of `liars/two-liars.toml` does, and 10 and 12 as the second |

## A crowded host

The first set lost up to half of its machine, so it says little about either build. The manual gives the later sets, and this one's range.

| Run | `34bc3224` | Stolen | `00f8e015` | Stolen |
|---|---|---|---|---|
| Stores | 75 / 157, 64 / 115, 40 / 90 | 14, 13, 9 | 136 / 312, 90 / 150, 24 / 37 | 15, 14, 0 |
| 100,000/s | 192 / 548, 84 / 184, 140 / 379 | 11, 7, 11 | 271 / 963, 192 / 440, 52 / 92 | 12, 11, 0 |
| Two topics | 225 / 579, 93 / 451, 169 / 399 | 10, 6, 11 | | |
| Four sites | 109 / 155, 127 / 189, 133 / 207 | 6, 10, 12 | 184 / 325, 113 / 159, 111 / 159 | 15, 7, 7 |
| 250,000/s in memory | **Failed,** 264 / 1,260, 573 / 1,946 | 9, 5, 9 | 207 / 1,198, **failed,** 717 / 2,662 | 3, 10, 8 |

In the runs that failed, 66% and 83% of the sends were acknowledged in time.

## Quieter hosts

[The manual](../../docs/performance.md#one-machine) has most of the three later sets. The rest follows.

In turn with `853549b`, this build had 48 / 73, 47 / 70 and 49 / 76 at 100,000/s.

[At the full load](seventh-at-full-size.md), this build had the worse tail beside liars and crowded members. So one store of each of three honest members was slowed, beside two liars. That did not bring it about. Voters were not slowed, which may be the difference.

| Build | p50 / p99 | Each second's p99, from 3 s after the fault |
|---|---|---|
| `34bc3224` | 27 / 76, 26 / 77, 26 / 97 | 36 to 44 |
| `00f8e015` | 28 / 102, 25 / 90, 25 / 90 | 75 to 106 |

With a lost site, acknowledgements paused for 378, 380 and 373 ms. The three seconds around the loss had a p99 of about 2,100, 1,850 and 1,030, and the later ones 145 to 502. With slow machines, the first three seconds had 320 to 829.

At 300,000/s the first run **failed,** with 95% acknowledged in time and 2 cores stolen. The other two were catching up with a slow start, and ended at 200 and 145. That is worse than `5074838b` did below, but on another machine and not in turn.

At 250,000/s the first two seconds had a p99 of 132 to 312, which the warm-up leaves out. CometBFT left over 1% undelivered at 30,000/s in all three runs, even where it carried that rate. I did not find why.

## Builds shortly before

| Run | Build | Result | `00f8e015`, in turn |
|---|---|---|---|
| Four sites | `5074838b` | 96 / 134, 95 / 131, 95 / 132 | 96 / 132, 96 / 132, 95 / 129 |
| 13 voters, for 15 s | `5074838b` | 63 / 123, 63 / 97, 63 / 102 | 95 / 174, 95 / 212, 81 / 151, with up to 1.7 stolen |
| 250,000/s in memory | `5074838b` | 91 / 614, 53 / 99, 52 / 92 | On the next machine, 76 / 142, 72 / 129, 73 / 123 |
| 300,000/s in memory | `5074838b` | 100 / 512, 148 / 353 with 2.6 stolen, 83 / 151 | |
| Stores | `93ab02bb` | 24 / 35, 25 / 36, 24 / 36 | 25 / 38, 25 / 39, 24 / 39 |
| 100,000/s | `93ab02bb` | 48 / 71, 52 / 81, 49 / 72 | 52 / 96, 53 / 95, 53 / 92 |
| 200,000/s on disk | `b2639701` | 99 / 1,372, **failed** with 92% acknowledged, 100 / 1,700 | 93 / 727, 93 / 1,577, 90 / 799 |
| The same | `93ab02bb` | 80 / 527, 116 / 253, 105 / 1,188 | 83 / 343, 92 / 1,280, 91 / 343 |

At 200,000/s I first took the new build to be worse. But both builds write 1,550 MiB/s, and the worst stalls came in the seconds in which the disk took only 1,100 to 1,400. The disk is probably the limit, so Tallylog ran at 160,000/s beside CometBFT.

Beside `5074838b`, CometBFT carried 28, 34 and 31 thousand of 30,000 a second. The next runs are single ones of `b2639701`, on a host that stole up to 7 cores.

| Run | Result |
|---|---|
| 160,000/s; 200,000/s | 161 / 353; 302 / 2,335 |
| The gateway; the Go client | 24 / 42; 19 / 31 |
| `faults/site-lost.toml` for 16 s, with a silence of 6 s | Acknowledgements paused for 355 ms, and the site's lanes for 1.8 s. The seconds around the loss had a p99 of 1,905, 1,618 and 809 |
| `faults/slow-machines.toml` for 20 s | 28 / 45, after three seconds with a p99 of 343 to 788 |
| CometBFT, offered 60,000/s | 35,000 carried |
| `853549b` at 100,000/s | It fell behind, and lost two lanes. Its lab counted 20 violations, whose kinds I did not keep |

### Age

These are `aged.toml --duration 15s --set drain=2s`, beside the same with `cluster.chapters=0`. The goal is a p99 within a fifth.

| History | Build | p50 / p99 | With none | µs an event, and with none |
|---|---|---|---|---|
| A day, in memory | `b2639701` | 23 / 37, with 2 stolen | 20 / 31 | 286, 238 |
| The same | `93ab02bb` | 22 / 35, 22 / 34, 21 / 32 | 47 / 96 with 12 stolen, 23 / 36 with 2.4, 21 / 33 | 264 to 288, 252 to 319 |
| A week, on disk, with `setup=30s` | `b2639701` | 26 / 42 | 24 / 35 before, 25 / 37 after | 385, 262 and 287 |

A day meets the goal. A week is at its edge in one run, costs about 40% more processor time, and took the busiest member from 1.7 GB to 3.4. That run took 12 minutes, nearly all for writing the past, so it was not repeated.

### Beside a replay

`with-stores.toml` ran for 18 s with `warm_up=12s`, `cluster.cache_bytes=32MiB`, `groups.0.kill_every=0`, a retention of 4 GiB and `replays=[{at="12s",lanes=512}]`. The page cache had room for everything.

| Build | p99 beside the replay | With none | Seconds for 480,000 events |
|---|---|---|---|
| `5074838b` | 49, 51, 46 | 36, 36, 36 | 7.5, 7.5, 5.5 |
| `00f8e015` | 51, 44, 44 | Not run | Unfinished after 8, 7.4, 7.8 |

The p99 rises by 28 to 42%, so **the goal of a quarter is missed.** Beside appends, [reading lanes together](replays.md) shows no clear gain here.
