# A backlog waits in a spool, which a sweep fills

## The problem

At `00f8e015` and 400,000 events/s, a group that fell a few seconds behind never caught up. It needed no liar. These ran once each on 268 crowded virtual machines, with six stores a member.

| Scenario | Delivery | Result |
|---|---|---|
| `late.toml`: the only group starts 15 s late | 180,000 to 335,000/s | The backlog grew to 10.7 million |
| `brief-day.toml`: two liars, hostile workers and an outage of 5 s | Decayed to 240,000/s | The backlog was 5 million and growing |
| `worst.toml` | Decayed to 20,000/s | The disks filled, and healthy workers lost 4,478 lanes |

A lane that was 2 s behind was no longer gathered, so all its later events were read from their bundles, one by one. A lane's events lie about 4 MB apart at each store. `BenchmarkBacklogAtOneStore` shows what that costs a store that takes in 67,000 events/s:

| Reads | Events a second | Cores | Bytes read for each byte |
|---|---|---|---|
| One by one, with 48 readers, beside its writes | 45,000 to 54,000 | 0.7 to 0.9 | 4.3 |
| 128 KiB at a time, with 2 readers, beside its writes | 513,000 to 639,000 | 0.8 to 1.0 | 1.0 |

So an idle store read less than it took in. One machine had hidden this, because it runs short of processors first.

## What was built

- Each feed has a **spool** (`storage/spool`). It keeps checked events in the order of their lanes until every voted group has committed them, in memory and then in files.
- What leaves the cache uncommitted is copied there. The cache lasts 2 s, and spools hear of commits every second, so nothing is copied while groups keep up.
- A late read looks in the feed's own spool, then in its siblings' spools and caches, and only then in the bundles.
- A lane is **late** for a group that has no worker, or an uncommitted event of over 2 s. Once even its leading group is late, every member gathers its new events, at its owner's home or else by its number.
- The voter's **sweep** (`voter/sweep`) asks the spools once a second what they have and where their owners are. It takes the holes of all lanes chapter by chapter, and deals out their rows in the order of bundles. Each store reads a bundle once, whole, for all homes. For a group behind another, it brings only what owners here need, at twice their pace.
- A group that is late as a whole earns up to five times what is appended, where it earned twice. It goes back to twice while new events take over double their usual time and 50 ms.

## The options

The middle column is `BenchmarkLateGroup` on links of 30 MiB/s, for one seed: the p99 in ms of a group on time beside a late one. It was 877 at `00f8e015`, and 1,816 a few unrelated commits later.

| Option | p99 | Other numbers | Verdict |
|---|---|---|---|
| Each store rewrites its bundles by lane | | It doubles writes of 67 MB/s, and a read still needs the voter's rows and all six stores | No |
| Homes fixed by ranges of lanes | | A worker's 4.7 lanes lie at 3.4 homes, which triples its frames | No |
| More memory alone | | 3 GiB is 45 s, but it does not help lanes that are not gathered | As the first tier |
| Every member gathers every lane, always | 5,424 to 6,044 | A prototype with no sweep was level after 17 s of `late.toml`. Healthy members would gather 400,000 events/s where they gather 270,000 | No |
| Nothing more is gathered, and the sweep brings every late event to every member | 3,822 | A group that has merely stopped took another's p99 from 50 to 128 on links of 22 MiB/s | No |
| The sweep brings what this member's owners lack, and gives way for a group with no worker | 4,151 | On separate machines, `late.toml` never caught up | No |
| Lanes are gathered while their leading group is late, and the sweep mends holes | 2,718 | | |
| **The same, and old events give way to slow gathering at any of a member's stores** | 532 | `late.toml` is level after 19.5 s. On links of 45 and 22 MiB/s, 61 and 1,824 ms, against 54 and 5,440 | **Chosen** |

The last step mends an old blind spot. A store whose link is full of late events delays its pushes to its siblings, and the voter's delay did not show that.

## What I got wrong in the simulator

`TestALateGroupCatchesUpThoughScatteredReadsAreSlow` has idle processors and disks that charge for each read. Its figure is events handled over events that arrive, for one seed.

| Build | Figure |
|---|---|
| `00f8e015` | 0.35 |
| The sweep reads its events through the page cache, as other old reads do, once they are 2 s old | 0.17 |
| It reads a bundle whole, once, if a tenth of it is wanted | 1.5 |
| It goes up to the lanes' ends, and an owner waits up to 2 s for what it has promised | 11 |
| Late lanes are gathered | 21 |

I first meant no consumer ever to wait for the sweep. But consumers are quicker than it, so all of them soon stand at its edge, and their own reads then take the disks from it. I also had the sweep serve every late group of a late lane. After a loss of power it then fetched a stopped group's whole history, and `PowerLoss` took 12.9 s in place of 10.9.

## On separate machines

One machine runs short of processors long before its links or disks are full. So the question for 268 machines was whether the full load drains, whether the sweep keeps up on real disks, and what then limits the drain and delays acknowledgements. These are single runs at 400,000 events/s. Other tenants took 103 to 143 of the 814 cores, and a healthy run of `00f8e015` had a p99 of 233 and 279 ms. No run had a violation, and no healthy worker lost a lane.

| Cluster | Build | Run | Result |
|---|---|---|---|
| 1 | The sweep alone | `late.toml` | **Never level.** 728,000/s for a second, and then 100,000 to 460,000 |
| 1 | The same, and owners earn four times the load | `late.toml` | Never level |
| 1 | The same, at three times | `brief-day.toml` | Usual 20 s after the outage. Appends were the limit |
| 2 | Late lanes are gathered | `late.toml` | **Level after 19.5 s,** at up to 976,000/s. Acknowledgements' p99 was 778 ms, and 2 s in the worst second |
| 2 | The same, but nothing is spooled until the workers come | `late.toml` | Not level in 27 s. The sweep brought 270 to 630 MB/s to a member, so the backlog only held steady |
| 2 | Late lanes are gathered | `brief-day.toml` | Not usual in 25 s, with 9,934 events left. Beside the two liars, a third member's voter was 1 to 3 s behind throughout |

The first cluster refuted the design that the simulator had passed, for three reasons.

- The sweep for a group with no worker followed `fair.Pace`. On crowded machines the delay of new events varies from 40 to 250 ms by itself, so it brought 10 to 60 MB/s to a store that took in 67.
- Its reads took turns at the disk, where a megabyte may pass during each write. Those took so long that a store read about 50 MB/s of whole bundles, or 6 MB/s of single events.
- Workers change sources about a hundred times a second in a backlog. Each new source needed one or two lanes from far back, which is the slowest kind of read, and the whole pass waited for it.

The second showed two faults, which I mended afterwards. A spool whose disk was behind refused new events before it slowed the sweep, which left small holes in every lane. And a pass stopped when its lanes had their lead on average, while the quick ones had none.

The question for a third cluster is whether the whole worst day now holds at this load, with [stalls that go by offers](offered-stalls.md) and those two faults mended. It should also show whether the hold on floods is what caps appends after an outage.

It ran `3f64eb58` once through each scenario. Other tenants took 69 to 105 cores, and no run had a violation.

| Run | Goal | Result |
|---|---|---|
| `late.toml` | Level in 10 s, and acknowledgements' p99 under 500 ms | Under a second's load behind after 10.8 s, and usual after 14 s. It drained at up to 1,480,000/s, and acknowledgements' p99 was 212 ms. No lane was lost |
| `brief-day.toml` | Usual 10 s after the outage | 9 s, and it passed. Beside the two liars, the steady p99 was 113 ms |
| `worst.toml` | Passes, and is usual within 20 s of each upset | **It failed, but delivered everything.** Usual 17 s after the rush, 13 s after the freeze, and 21 s after every server was killed |
| Healthy: `00f8e015`, this build, and this with the hold on floods at 6 for 2.75 | | p50 and p99 of 37 and 86, 58 and 105, and 51 and 96 ms, with 69, 105 and 92 cores stolen |

The worst day failed in two ways. Healthy workers lost 6 of 4,096 lanes, 13 to 16 s after the kill ended, two for stalling and four at a deadline. Those belonged to four workers, which were still making calls, with gaps of a second, and the lanes' heirs were as late or later. So the sources were probably slow. A source that trickles states no debt, since that takes a whole second at one offset. [A test shows that this costs lanes](../bugs/groups/trickling-sources.md), though the records cannot prove that it cost these.

And the lab never counted hostile workers as contained, since up to a quarter of all lanes had an event uncommitted for a second throughout, even while delivery's p99 was 150 ms. That count rose and fell every 9 s, which looks like commits that come about a second apart, and not like hostile workers. The lanes that those had made late fell from 238 to none within 12.5 s. [The check was wrong](../bugs/testing/rare-commits-passed-for-rogues.md), and has been replaced.

In every upset but the late start, events waited to be acknowledged and not to be delivered, so appends are now the limit. They drain at 490,000 to 620,000/s, while voters' loops for execution, intake and order reach 0.9 of a core. Even before the rush, one honest voter fell so far behind that it twice took a checkpoint from its peers.

The slow start that the hold on floods was suspected of did not recur, so that run decided nothing. The healthy runs follow the stolen cores, and cannot show whether this build is slower. On one machine it costs the same. These ran in turn on 32 cores, with the manual's commands:

| Load | Build | p99 | µs an event, for all processes |
|---|---|---|---|
| 100,000/s | `00f8e015` | 294, 96, 99 | 210, 206, 211 |
| | `c21b979b` | 149, 105, 105 | 203, 212, 213 |
| 40,000/s, with stores | `00f8e015` | 95, 40, 39 | 437, 396, 397 |
| | `1056b92b` | 56, 44, 38 | 427, 404, 386 |

## What followed

[Sweeping from memory](sweeping-from-memory.md) has the later work: why the sweep was slow after a restart, which rules have gone, and what remains. It replaced the sweep's promise for each step. [Replays](replays.md) serve those who have no spool.

With a lead of an eighth or a third of the spools, none of 20,000 simulated events was left 12 s after every server was killed. With a 32nd 13,000 were, and with a 64th 25,000, since owners then read from bundles again.

## Safety

A spool is only a cache of events that were checked against the voter's running hash. Acknowledgements, bundles, chapters, signatures and the f+1 copies are unchanged, and so are the rules and every stored format.

| Danger | Answer |
|---|---|
| A false running hash would convict an honest member | Every survey, step and ask names the era and the last recovery, and counts only under those. A change of either empties the spool, and ends reads that are under way |
| Damage on disk | A chunk's lane, range, first hash and CRC-32C stay in memory. If one fails, all files are given up, and [the sweep is told](../bugs/groups/sweep-hears-of-damage-late.md) |
| Files from before a restart or a recovery, in a backup, or under an earlier release | A file loses its name as it is made. The alternative, headers and a check at each start, would save one sweep after a crash |
| A deleted topic | Each topic has its own files, which go when no group reads it |
| Events that are trimmed or voted lost | The feed checks for those before it looks anywhere |
| A full disk | The files count as free, and take at most half of the room that is in no reserve, and 32 times the memory |
| A stopped or hostile group | New events leave a quarter of a spool, and the sweep goes ahead by an eighth. Its events push out what is idlest. A group that is behind another gets only what its owners take. Passes that lie over a minute apart take turns |

Memory has no checksum, as the cache has none. Siblings hold the broker's key already, so reading from them adds no trust. Members' own groups pin no spool: their workers need f+1 members, so one member's spool would not help them.
