# A busy home does less for each event

The goal was to halve the cost of delivery, and to let the worst day's backlog drain. **The first is missed, and the second is not shown.** In a benchmark, a home that is late or busy now spends a quarter to three fifths less of its loop on an event. One that keeps up costs what it did.

## The problem

The records of [the tenth cluster](seventh-at-full-size.md#the-tenth-cluster-the-worst-day-levels-off-but-is-never-usual) show that no kind of machine was short of processors on the worst day. A store's machine had 2.7 of its 6 cores idle, and a worker's 1.3 of 2. But four members served nearly every event, each from about four of its six homes, and a home's feed is one loop.

| Homes of those four members | Events sent a second | The loop is busy | µs of it for an event | Events that took over 16 ms to gather |
|---|---|---|---|---|
| The main job, beside two liars | 50,000 to 102,000 | 6 to 18% | 1.1 to 3.0 | Up to 13% |
| The worst day, from 40 to 90 s | 44,000 to 108,000 | 33 to 53% | 4.3 to 10.7 | 16 to 52% |
| Their siblings that had few workers | 9,000 to 32,000 | 11 to 17% | 4.6 to 12.3 | 4 to 13% |

The worst day's smaller frames and parts explain some of that, and no profile of it exists. The code showed two ways in which being late made a home later:

- A frame in which any lane stopped short of the latest block had a signature of its own, made on the loop. That is so whenever a sibling's events are a block late.
- Each block, and each supply of late events, sent its own frame to every worker, even with the next already waiting for the loop.

## The changes

**Frames share a signature, whether or not they are behind.** A home makes its consumers' frames first, and signs one tree over about 120 of their heads. That replaces the tree over the latest heads of all, and its paths are shorter. A voter does the same for frames that its block's root does not cover. Consumers see no new kind of proof.

**Blocks and supplies that wait for the loop together share a frame.** The loop counts those that are waiting when it takes the first, and sends after the last of them. There is no timer and no feedback, and a loop that keeps up never has two.

`BenchmarkBusyHome` is such a loop with real signatures and no sockets. These are ns an event, from three runs in turn on shared cores, and then frames and signatures for each block.

| | Before | Shared signatures | And shared frames |
|---|---|---|---|
| Level | 1,830, 1,750, 1,500; 147 and 4 | 1,570, 1,520, 1,720; 147 and 8 | 1,600, 1,550, 1,750; 147 and 8 |
| One store's events are a block late | 2,480, 2,600, 2,710; 236 and 31 | 1,820, 1,420, 1,940; 236 and 7 | 1,650, 1,960, 1,630; 236 and 7 |
| The same, and two blocks wait | 2,400, 2,470, 2,380; 238 and 30 | 1,790, 1,890, 1,860; 238 and 6 | 1,270, 1,400, 1,240; 75 and 4 |
| Four wait | 2,500, 2,390, 2,370; 239 and 29 | 1,860, 1,790, 1,900; 239 and 5 | 930, 940, 930; 38 and 2 |

A level event's share of its frame's head went from 272 bytes to 220. Each frame that is saved also saves a write, and a wake-up at a worker, which this leaves out.

## On real processes

These are both changes together, in three runs in turn with `5074838b` on 32 cores, at 100,000 events/s. Latencies are p50 / p99 in ms. Homes were four members' three stores each, with 500 workers on 4,096 lanes.

| Run | | Before | After |
|---|---|---|---|
| `clearing.toml`, which has no homes | µs an event | 162, 153, 160 | 152, 152, 152 |
| Homes, and one of each member is frozen for 30 ms in 100 | µs an event | 213, 188, 195 | 196, 185, 185 |
| | Stores' part | 78, 64, 66 | 66, 63, 63 |
| | Latency | 56 / 114, 34 / 61, 35 / 64 | 36 / 80, 33 / 56, 34 / 59 |

**Neither shows a gain.** Relays, which did not change, differed by nearly as much, and the first run with homes lost 1.2 cores to its host. Loops were only a tenth busy, since workers leave a store that freezes.

I then held eight stores to one core, with 100 workers at 14,000 events/s, and all else on four more. Before, the latency was 4,424 / 5,898, 197 / 445 and 246 / 727. After, it was 205 / 543, 492 / 1,946 and 137 / 399. Stores took 84, 70 and 72 µs an event, and then 71, 64 and 72. Blocks came 16 to 57 times a second, so those runs show nothing either. Neither change has run at full size.

## What stands in the way

- **While all keep up, the profile is flat.** With 100 workers on 1,024 lanes, making frames was 10% of a store and writing to sockets 20%. Checking roots was 10% of the clients, and the rest was spread as thinly. Each worker still needs a frame from each of f+1 sources for each block, as [the earlier attempts](delivery-costs.md#what-stands-in-the-way) found.
- **The worst day has other waits.** An event waited 109 ms for its payload and 100 for execution, on average, and every worker needed three of the same four members. Homes sent nearly four copies of each event, and read about 100 MB/s one event at a time from bundles. That is probably for the 69,000 sources that workers added, each of which starts behind.
- **A frame that follows a read, or a member's share, still has a signature of its own.** While a late group caught up, such frames' signing and encoding took 2.3% of the stores. Sharing those would take a wait.
- A home still has one loop. Dealing its lanes to several would split its cache, its spool and its members' accounts.
