# What a block costs, and how many to make

Reports go to the leader alone, votes are checked only until they make a quorum, and the gap between blocks follows the number of workers. [A WRITE waits for no sync](covered-writes.md). A block is still several times dearer than its floor.

## The problem

A block cost each voter about 3,000 core-µs, and the pace spent whatever was saved on more blocks. The floor for seven members is about 600: 14 checks at 12 µs, 4 signatures, 26 frames in and out at 8 µs, two syncs, and 1,000 hashes for the tree of 512 lanes.

In a profile of `with-stores.toml` at 15,000 events/s and 25 blocks a second, voters spent 7.7% of their time on opening reports, 4.5% on votes, 5.6% on the vote log and 4.5% in `wire.Encode`. Sockets and the scheduler took 33%. When processors were short, each broker sent four reports a block to all, and each woke two more loops at every receiver.

## Changes

These shares are from single profiles on a crowded machine, so they show only sizes.

| Change | By itself |
|---|---|
| One report a block, to the leader alone while it proposes them. The leader waits up to a quarter of a gap for a late quorum | A follower reads no frame for reports and checks 6, where it read and checked 6 to 24. Opening them fell from 1,470 µs a block to 160, of which about a factor of two is [quicker checks](../../internal/format/comb) |
| Plain votes are checked on the loop, only while needed. A key in the process is trusted to have signed | 8 to 10 checks a block in place of up to 14 |
| Only the first new holding after a report wakes the loop | One wake-up a block, in place of one for each sync of bundles |
| `wire.Encode` reads the generated structs | From 4.5% of a voter to 3.2%, with over three times the blocks |
| A commit's vouchers are checked together | Two inversions fewer, or about a twentieth of a commit. Taken out again, since false vouchers then cost nine checks in place of two |

My first leader waited for late reports only once it had made its own. Its own timer is as late as the others', so bundles missed their block, and waited 38 ms with 24 between blocks.

## The pace

Delivery is the greater part of a block's cost: about 25 ms of processor with 30 workers, and 90 with 300. The wait grows with the gap, and that cost falls with it, so their sum is least at a gap that goes as the root of the cost. The least gap is now 2 ms times the root of the workers that a block can feed, and at most 32 ms. Every broker knows that number from execution, so followers allow for it. A hostile member can add workers, and so cost an event up to 28 ms.

These ran in turn on a quiet machine of 32 cores, for 13 s each. Each cell has p50/p99 in ms, and core-µs an event.

| | Before | After |
|---|---|---|
| `with-stores.toml` | 36/67, 577; 31/47, 584; 32/54, 569 | 31/48, 520; 31/51, 525; 34/55, 532 |
| `clearing.toml` at 100,000/s | 78/159, 214; 71/125, 227; 77/140, 216 | 65/115, 201; 66/113, 208; 67/120, 210 |

The second row gains time too, since the gap no longer swings with the timers' lateness.

## Not built

| Idea | Why not, on paper |
|---|---|
| Votes through the leader: 36 frames a block in place of 90 | Saves about 0.4 core at 90 blocks a second, for two more hops. A gap 2 ms longer costs as much time, and saves more. It may pay with 13 members |
| Followers take a report's signature on the word of its link | A block would be valid for some brokers only, and replay could check nothing |
| Check a commit only once it is in a block, with all the others | Puts milliseconds on each height |
| Sync the vote log and its note side by side | A crash could leave the note ahead, which marks the log |

## The voter's ceiling

[A later file](voter-ceiling.md) goes on from this section and the next.

`width/tiny-events.toml` has four members and events of 8 bytes. One machine did not show the ceiling, and did not reach 2 million events/s.

| Offered, one run each | Carried | |
|---|---|---|
| 1 million, with 5.7 cores stolen | All, at 106/241 ms | The loop of execution was 32% busy, and the intake's 8% |
| 2 million, on a quiet host | 1.4 million | The machine was full, with 27 busy cores. Stores took half, and each voter 1.7 |
| 3 million to one worker, on a busy host | 1.2 to 1.5 million appended | The run was cut off before its report, so the limit is not known |

Only the judging of batches must go one by one. Results and sessions' windows are now made for each member side by side, beside the lanes' hashes and retention's charges, and no root changes. `BenchmarkExecute` has blocks of 8 ms at 2 million events/s. These are three alternating runs on a shared machine.

| Batches a second | Before, ms a block | After |
|---|---|---|
| 12,500 | 3.2, 2.4, 2.7 | 2.7, 2.6, 2.4 |
| 300,000 | 8.8, 8.8, 7.5 | 6.3, 6.4, 5.3 |

Of the last, 1.9 ms is serial, and half of that is misses of the cache on sessions. The rest gets only about two processors' worth of help. Lanes' chains stay at the voter. To move them to stores would change roots, checkpoints and proofs, and would save nothing for each batch.

## Many lanes

`BenchmarkTopics` in `tallytest` appends events of 1 KB with 200 MiB of retention, and has no consumer. I expected the size of checkpoints to be the cost. More of it was how they were made.

| Cause | Change |
|---|---|
| A lane's first row in a chapter took a chunk of 3.5 KB | The first chunk grows |
| A summary made a message of each lane, and sorted a map of them | Lanes are kept in order, and written and read in place |
| Each topic's extract read and hashed every bundle that it shared, and a megabyte of rows | Extracts are built together, in one pass |
| Topics' trees were hashed in turn | Side by side |

| Events/s, one run each on the quiet machine | Before | After |
|---|---|---|
| One topic of 512 lanes | 320,000 | 390,000 |
| 256 topics of 256 lanes, changing after 100 events | 94,000 | 182,000 |
| The same, changing with every event | 69,000 | 169,000 |

A later run on a busier host gave 341,000, 175,000 and 137,000. So the goal of over half is met at best narrowly, and not where every event changes the topic.

No format changed. Each 25 MB of events still brings about 12 MB of checkpoint and summary. Summaries that list only lanes that grew would make a read search back through chapters, and rarer checkpoints would need larger disks.
