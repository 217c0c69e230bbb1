# A reader's lanes are read together, in the order of their bundles

## The problem

A reader or an own group has no spool. Each of its lanes had its own reads, so lanes drifted apart, and the disk read each part of a file many times. With a history of ten times the memory, 512 lanes came at 31,000 events/s and 4,096 at 21,000, from a disk that allows 500,000. It read 10 and 13 bytes for each that was sent.

## The options

| Option | Verdict |
|---|---|
| Tell the sweep of readers, and spool for them | Not built. It hears of them once a second, so it could not wait for a reader without spilling. One slow reader would hold its window, and it has no shares by member |
| A call for many lanes' rows that keeps nothing at the voter | Not built. With 4,096 lanes, each 16 MiB of events would read all 14 MB of a chapter's rows |
| **The feed pulls a passage** | Chosen |

The feed names a consumer's lanes, and the voter opens the same passage through one chapter as the sweep does. The feed then asks for steps while it holds under half a second of its member's share, at most 32 MiB. So a replay waits for its reader, is never written to disk, and runs only at the f+1 sources that the reader uses.

| Case | What happens |
|---|---|
| A lane takes nothing for 2 s | It leaves, and its member pays for what was read |
| Up to an eighth of the lanes stand further back, or some stand in a later chapter | They wait 2 s, and then read by themselves |
| Bytes fail their check | That lane reads by itself, which finds the damage |
| A reader gives up a passage | Its member pays 16 MiB, for the chapter's rows |
| The voter is of the sixth release | There is no replay |

## What I got wrong

- Lanes first joined only if they were 64 events behind. The quiet ones then read by themselves, and the rest waited in line behind those reads.
- A reader first looked in the spool, which a stopped group had filled in small chunks. That gave 0.32 of the disks' pace in simulation.
- Workers of a voted group got replays too, and an overloaded run showed that they then never caught up. I did not separate that from the overload.

## Figures

In `TestAReplayOfManyLanesGoesAtHalfTheDisksPace`, with 512 lanes and no page cache, a replay goes at 0.86 of the disks' pace, and takes 1.14 times the disk time of reading in order.

`scenarios/width/replay.toml` has 640,000 events on real processes. These are single runs on four crowded cores, which are the limit. The page cache had room for everything, which favours the old way.

| Lanes | Build | Seconds | A source's processor, in s | Bytes read for each sent |
|---|---|---|---|---|
| 512 | `5afbac15` | 5.3 | 7.8 | 1.05 |
| | With replays | 2.8, 3.1 | 3.2, 3.8 | 1.05 |
| 4,096 | `5afbac15` | 7.5 | 10.2 | 1.05 |
| | With replays | 6.9, and twice unfinished after 13 | 6.2 | 1.45 |

In the unfinished runs the machine was far more crowded, and the scenario's group, whose spools then had 8 KiB a lane, fell behind and took the processors.

## What remains

- **On 4,096 uneven lanes, the reader's credit is the limit.** A lane has 12 KiB, and busy lanes share 16 MiB more evenly. The busiest lane has 0.9% of the bytes, so it needs ten to twenty round trips for each 32 MiB, and all other lanes wait for it. Shares that go by what each lane takes would mend that.
- Beside appends on a crowded machine, the leeway stays near its least, and a replay got 12,000 events/s where single reads got 16,000. Once it did not finish 150,000 events in 13 s. The on-time group's p99 varied too much there to show a rise of a quarter.
- A new voted group is served by the sweep. Its workers choose their own sources, so every member reads all bundles.
