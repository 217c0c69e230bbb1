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
- The voter's **sweep** (`voter/sweep`) asks the spools once a second what they have and where their owners are. It takes the holes of all lanes chapter by chapter, and deals out their rows in the order of bundles. Each store reads a bundle once, whole, for all homes.

## The options

| Option | Numbers | Verdict |
|---|---|---|
| Each store rewrites its bundles by lane | It doubles writes of 67 MB/s, and a read still needs the voter's rows and all six stores | No |
| Homes fixed by ranges of lanes | A worker's 4.7 lanes lie at 3.4 homes, which triples its frames | No |
| More memory alone | 3 GiB is 45 s, but it does not help lanes that are not gathered | As the first tier |
| Every member gathers every lane, always, and a sweep mends holes | A prototype with no sweep drained `late.toml` at 1.3 million/s, and was level after 17 s. Healthy members would gather 400,000 events/s where they gather 270,000. On links of 30 MiB/s, a group on time had a p99 of 5,424 to 6,044 ms beside a late one, against 877 | No |
| The sweep brings every late event to every member | 3,822 ms there. With no group catching up, 128 ms against 50 on links of 22 MiB/s, since a group that has stopped then costs every link | No |
| **The sweep brings what this member's owners lack, and gives way for the rest** | See below | **Chosen** |

A sweep was needed anyway, for restarts. Once it is there, gathering everything buys only a second at the start of a drain, and costs bandwidth in every healthy second. So the sweep has three ranks:

1. Owners that this member feeds. Those bytes must reach their homes anyway, so they go at once, and straight there.
2. Owners of a late group beside one on time.
3. Groups with no worker, which may come to any member. This is what gives `late.toml` its quick start.

The last two follow the same `fair.Pace` as refills.

## What I got wrong

`TestALateGroupCatchesUpThoughScatteredReadsAreSlow` has idle processors and disks that charge for each read. Its figure is events handled over events that arrive, for one seed.

| Build | Figure |
|---|---|
| `00f8e015` | 0.35 |
| The sweep reads its events through the page cache, as other old reads do, once they are 2 s old | 0.17 |
| It reads a bundle whole, once, if a tenth of it is wanted | 1.5 |
| It goes up to the lanes' ends, and an owner waits up to 2 s for what it has promised | 11 |

I first meant no consumer ever to wait for the sweep. But consumers are quicker than it, so all of them soon stand at its edge, and their own reads then take the disks from it. I also thought that events should be 2 s old before they are swept. That left a last hole in every lane, just too old for the stores' memory.

## Safety

A spool is only a cache of events that were checked against the voter's running hash. Acknowledgements, bundles, chapters, signatures and the f+1 copies are unchanged, and so are the rules and every stored format.

| Danger | Answer |
|---|---|
| A false running hash would convict an honest member | Every survey, step and ask names the era and the last recovery, and counts only under those. A change of either empties the spool, and ends reads that are under way |
| Damage on disk | A chunk's lane, range, first hash and CRC-32C stay in memory. One that fails is a hole |
| Files from before a restart or a recovery, in a backup, or under an earlier release | A file loses its name as it is made. The alternative, headers and a check at each start, would save one sweep after a crash |
| A deleted topic | Each topic has its own files, which go when no group reads it |
| Events that are trimmed or voted lost | The feed checks for those before it looks anywhere |
| A full disk | The files count as free, and take at most half of the room that is in no reserve, and 32 times the memory |
| A stopped or hostile group | New events and groups without workers get half of a spool, and owners a lead of an eighth. Passes that lie over a minute apart take turns |

Memory has no checksum, as the cache has none. Siblings hold the broker's key already, so reading from them adds no trust. Members' own groups pin no spool: their workers need f+1 members, so one member's spool would not help them.

## The question for separate machines

One machine runs short of processors long before its links or disks are full. So only separate machines can say whether the full load drains, whether the sweep keeps up on real disks, and what then limits the drain and delays acknowledgements.
