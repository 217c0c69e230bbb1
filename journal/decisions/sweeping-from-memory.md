# The sweep's events are sent from memory, and owners wait for it

## The problem

After every server was killed, a backlog of ten times the spool's memory drained at 1.8 times the load in simulation, against a goal of 3. `TestABacklogOfTenTimesTheSpoolsMemoryDrains` passed only on disks that were three times as quick.

## The roofline

A store of that test takes in 1,000 events of 1 KiB a second, and its disk moves 9,050 KiB a second. That is the ratio of a 600 MB/s disk to a store of the full load. New bundles take 1,250 of it, and spilling new events 1,100.

| A swept event is | KiB of the disk | The sweep's most, in loads |
|---|---|---|
| Read, spilled, and read back if this member serves it | 1.3 + 1.1 + 0.55 | 2.3 |
| Read, and spilled only if this member does not serve it | 1.3 + 0.55 | 3.6 |
| Read, and never spilled | 1.3 | 5.2 |

The goal needs the backlog gone in 5 s, so the first way cannot meet it. The last is unsafe: a worker turns to a spare after 2 s of waiting, and by then the spare would have dropped what it needs. So I built the second.

At full size the links bind first. A machine there sends 200 to 700 MB/s. A store pushes 56 MB/s of new events, and each load that it gives to workers costs 29, and five sixths of that again from siblings. So the slowest stores allow 2.7 loads, and those of 400 MB/s allow 6.5. `late.toml` peaked at 3.7.

## What the traces showed

- Owners' first reads came 15 ms before the first survey, went to the bundles, and took the disks for 2 s.
- The sweep had 16 MiB under way to a spool of 1 MiB, so all was spilled at once. Reads of those files then waited up to 3 s behind the sweep.
- The scrub, which starts a pass at each start, took a third to a half of the disk.
- A step read its bundles in the order of lanes, with a request for each.
- Chunks doubled up to 128 KiB, so the room left in eight open ones filled the memory, and pushed events out before they were sent.

## The steps

Each row adds to those above it. The figure is events handled over events that arrive, for one seed on the ordinary disks.

| Change | Figure |
|---|---|
| `5afbac15` | 1.83 |
| A survey says below which offset the sweep brings what owners lack, and they wait up to 2 s. New events are spilled first. What is under way is half the memory, up to 32 MiB, and waits for the spool's own reads | 1.74 |
| Swept events that their owner has been sent are dropped, and not spilled | 1.87 |
| The scrub pauses for up to 30 s, and owners that are far behind wait 250 ms for the first survey | 2.53 |
| Neighbouring bundles share one read, of up to 1 MiB | 2.81 |
| A swept chunk grows only to its lane's part of an eighth of the memory | 4.32; and 3.85, 3.85 and 4.32 for three more seeds |
| As landed, where one write takes up to a quarter of the memory | 3.85 and 3.76 |

So the first two, which I expected to be the cure, gained nothing until the disk was free for them. I did not take each out again afterwards.

Waiting made the case of damaged files far worse at first, at 0.17. Each lane found one bad chunk, and waited a second for the survey that told the sweep. Now one bad chunk gives up all the files, and the case drains at 3.2 to 4.3.

Owners that were only a few events behind waited too, and `TestSilentLinksBetweenSiblingsStopDeliveriesForAboutASecond` then failed, with 1.7 s for 1.5. So an owner begins to wait only from 64 events behind. On a later build the test still failed, for another reason: a source that sent events again for a voucher had a share of 0.7 MB/s, while new events were as quick as ever. The moving average of what owners had earned was still coming out of the least leeway. It now does so only while new events are slow, and the test takes 1.37 s, where `5afbac15` took 1.39. That at first added 8 MiB/s whatever the link, and one seed of `TestAPowerLossOnSlowLinksCostsNoLane`, on links of 4 MiB/s, then lost a lane. So it adds no more than the server has lately carried. I did not trace why a fuller link cost that lane. On a later build its seed 9 moves two lanes for load, with or without these floors and the wait for the sweep. That was [a fault of the judge](../bugs/groups/queued-for-one-review.md).

On real processes, with four members of two stores on four crowded cores, at 8,000 events/s, the same backlog drained at 29,000/s against 21,000. Both were usual after 6 s. That is one run of each.

## The start and the tail of a late group

With ideal machines, a simulated group that starts 15 s late is level in 2.75 s, so no rule holds it for 10. But most of that speed is leeway, and on crowded machines the leeway stays at its least. An owner's gain is then all that there is. I made four changes by reasoning, and measured none of them by itself.

- The gain starts at 3.5, where it took 1.25 s to climb from 2 to 5.
- Once most lanes were level, the group no longer counted as late, and its last lanes fell back to 2. They now share what the others no longer take, for 10 s.
- A read brings all that its lane has earned, up to 1 MiB, so a slow round trip does not cap the gain.
- A spool has six reads under way. Two reads of 256 KiB that each wait 5 ms for a busy loop give 100 MB/s, which is about what a store sent at the peak.

On four cores, at 8,000 events/s with no stores, a group 16 s behind was usual after 4 s, at about five times the load.

Records of `5afbac15` at full size showed another limit. Beside two liars and a rush, a store's paid traffic was mostly 1 to 8 MB/s, and a member's share was often under 1 MB/s, because what owners earned counted against the least leeway. A spare source starts behind, so it could gain only a second in each second. Workers added 14,500 spares and dropped 12,000 as slow. The least leeway now leaves half of the new events' bytes beyond what is earned. That is not yet measured at full size.

## Rules that went, and rules that stay

These are simulated, with one seed. The first three columns are `BenchmarkLateGroup`'s p99 in ms, and the rest are seconds until normal.

| Build | 22 MiB/s | 30 | 45 | `BacklogOnEveryLane` | Slow rounds | `PowerLoss` |
|---|---|---|---|---|---|---|
| `00f8e015` | 5,440 | 877 | 54 | | 7.7 | 10.5 |
| `5afbac15` | 2,208 | 488 | 61 | | | 13.0 |
| With the changes above | 1,698 | 422 | 92 | 6.5 | 8.2 | |
| Without the halving, the share by reads and the cache's rule for unsent events | 1,744 | 459 | 92 | 6.5 | 8.2 | 12.6 |
| Without small reads | 1,406 | 479 | 63 | **8.4** | **11.6** | 10.8 |
| Without the queue of recent reads | 1,698 | 422 | 92 | 6.5 | 7.6 | 12.1 |
| With the three rules gone, and replays | 2,008 | 809 | 96 | 6.5 | 7.7 | 12.8 |
| With both fixes for silent links | 1,873 | 389 | | | | 12.1 |

I chased the 92 for a while, and it is chance. Three seeds gave 61, 138 and 84 at `5afbac15`, and 122, 87 and 59 later. `PowerLoss` gave 13.0 and 8.8, and then 12.8 and 10.4.

- **The halving, the share by reads and the cache's rule have gone,** and with the last a heap of every subscription. The leeway now also gives way while new events are held up, since their delay is then at the bound of its window and shows nothing more.
- **Small reads stay.** Without them the slow rounds miss their goal of 10 s.
- **The queue of recent reads stays,** though these cases do not need it. None has a hostile reader, and it is what keeps a handoff from waiting behind one. A healthy run at full size added 2,400 spares in 22 s, each of which starts with such a read.
- **A server still has a leeway each** for its feed, its peers' pulls and its repair. I did not try to join them.

`TestEventsStayInMemoryUntilAConsumerThatIsBehindHasThem` became `TestAReaderThatIsBehindGetsAllAndKeepsNothingInMemory`. `TestAConsumerIsToldOfNoGreaterShareThanReadsCanBring` went with its rule, and `TestWorkersKeepTheirLanesThroughABacklogOnCoresThatWereAlreadyFull` still plays the case for which that was made.

## Costs on real processes

These are single runs on four crowded cores, with four members of two stores, spools of 8 MiB, and 8,000 events/s for 24 s. The figure is brokers' and stores' µs for each event, from its append to its delivery. At this rate much of it is the fixed cost of blocks, which flatters the ratio.

| Run | µs | Of which stores |
|---|---|---|
| The group is on time | 303 | 179 |
| It starts 16 s late | 347 | 217 |
| The same, and every server is killed at 13 s | 370 | 239 |

Two thirds of the events were late. So a late event costs 1.2 times a fresh one, and 1.3 times if it is swept. For stores alone those are 1.3 and 1.5.

At twice capacity, four members with no stores on the same cores delivered 68,000 to 78,000 events/s while offered 72,000 to 87,000, and 84,000 and 88,000 while offered 180,000, in two runs. The group stayed under 120,000 events behind, and lost no lane. So delivery held its peak, though the machine's other work moved single seconds by a quarter.

## At full size, and full spools

A build with the changes above, but for the two fixes for silent links, then ran once on 268 machines, of which other tenants took about 130 cores.

`late.toml` drained at only 710,000/s, and was usual after 19 s. Acknowledgements' p99 rose from 130 ms to 3 s as the drain began, so the gain rightly stayed at 2. Those machines could not carry more.

`worst.toml` collapsed. Beside two liars and two members with a starved store, three members carried all, and the group fell behind. The machines have 8 GiB of disk, so spools began to shrink at 45 s. From 60 s delivery fell to 100,000 to 200,000/s, while feeds' loops were a fifth busy and each store read 5 to 10 MB/s of single events. I found three causes in the code, which fit those records.

| Cause | Change |
|---|---|
| A spool that shrinks is always full, and a full one refused the sweep. So did one that a stopped group had filled | Swept events push out the file that has been idle longest, or other chunks in memory. While room is short, a lane gets only its lead |
| The lead is all that the sweep brings between two surveys, and an eighth of small spools is less than the load | It is a third while they are full |
| Owners earn by what is appended, so when full disks held appends back, the drain slowed with them | While a group is late as a whole, the least leeway is what the server had been carrying of the load |

A simulated backlog that is larger than the spools drained at 1.08 times the load before, 1.38 with the first change, and 2.84 with the first two. `TestABacklogThatIsLargerThanTheSpoolsDrainsThroughADeploy` adds rogues and a deploy, and shows the collapse. Before, it fell from 2.6 times the load to 0.4 once the spools were full, and was 10 s behind after 24 s. Now it stays above 2.1, and is level after 13 s. In `TestALateGroupKeepsItsRateWhenAppendsAreHeldBack`, the third takes an owner from 6.6 MB/s to over 15 of its former 20. None has run at full size.

## What remains

- No run at full size has shown how fast the sweep can go. Its steps there took 80 to 290 ms, and one machine cannot tell whether links or crowded processors cause that.
- Appends are not held back while spools still have room, so small disks fill. Lanes that then stand far apart need a sweep each, and those are slow.
- A server that has just started has carried nothing, so its drain still slows with appends.
- Every member sweeps all of a late group's lanes, though only f+1 serve each.
- Single events still come from a crowded store at about 6 MB/s.
- With under about 16 KiB of memory a lane, chunks are spilled small, and a backlog drains slowly.
