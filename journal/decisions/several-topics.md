# A group over several topics

## The problem

A settlement worker needs an account's orders and its cancellations. A group read one topic, and no way round that kept the order:

- Four programs, each in two groups, held the same lane of both topics in 5 and 12 cases of 16.
- With both topics copied into one, and the copier a second late, 20 of 20 cancellations came before their orders.

## The design

A group has up to eight topics. Lane *i* of all of them is one lane of the group, with one owner, one epoch, one pause and one stall clock. Each topic's part of it is a *strand*, which has its own offsets, births and bounds.

**The order.** A lane's events go by the height of their block, then by their topic's place in the group's list, and then by offset. Running hashes cover heights, so that order is a fact of the log, and not of any worker.

**Names.** Messages name a strand by one number: the lane's, plus 65,536 times its topic's place. The first topic's strands thus have their lanes' numbers.

| Option | Verdict |
|---|---|
| A topic in each commit, grant, debt, subscription, part, notice, receipt and vouched range | Eight messages change, and so do the receipt's hash, the seal and every map that is keyed by lane. Groups of one topic pay for it |
| One connection to each source for each topic | Twice the frames and signature checks, and a commit needs vouchers from two sets of sources |
| The lane's offset is the sum of its strands' | It is a position in the order only while commits are prefixes. A hostile owner could starve a quiet topic, and its lane would look one event late |
| **One number for a strand** | **Chosen.** A group of one topic sends the same bytes as before, and one frame, voucher and commit serve all topics |

A group's strands are at most 4,096 in all, as a topic's lanes are. So every bound on an assignment, a description, a statement of debts and a consumer's frame still holds.

**Quiet topics.** With each part that it sends to such a worker, a source states its height, and where every strand of that lane ended then. The hash of the statement is the first sibling on the path from the part's head, so the signature that the worker checks anyway covers it. It costs two hashes and about 60 bytes a part, and no message or wait.

| Option | Verdict |
|---|---|
| An empty part for each quiet strand | A whole path more for each. A store has no running hash for a lane that has been quiet |
| The statement unsigned, on the authenticated link | As safe against f liars, but a worker would then act on something that no broker has signed |
| Other topics' ends in each event's running hash | Execution would have to know which topics some later group will join |
| **The statement beside the head** | **Chosen** |

## Why it is safe

1. **No f liars change the order.** A worker passes an event of height *h* only if it knows, for each other strand, that nothing unhandled comes before it. Either that strand's next event is verified, and with it its height, or f+1 brokers have signed that it ended at or below the verified end at a height of at least *h*. (For a later topic, *h*-1 will do.) One of them is honest. Statements are forgotten with their broker's seat, and with their era.
2. **No f liars stop it.** The honest sources of an event state the ends along with it. If too few statements are usable, and no f+1 say that the other strand has more, the worker adds a spare, and has that send the waiting event again. A source that made it wait runs up arrears.
3. **Every commit is a prefix.** A worker remembers the order in which it finished a lane's events. Whatever cuts one strand of a commit short, such as a gap in a source's history or a full batch, the others are cut to match just before it is sent. The group accepts a lane's strands together or not at all. Of two prefixes, one holds the other, so the committed offsets are always a prefix, and the next owner goes on in the same order. Brokers cannot check this, but a hostile owner could always handle events in any order.
4. **Results keep that order.** An emission lists its results as runs, each with the strand that it came of.
5. **A starved topic is seen.** A lane's age is that of the oldest uncommitted event of any strand. A source that owes the owner the next event of any strand excuses the lane, since the owner can then know nothing of the order.
6. **A key stays in one lane.** All the topics have the same number of lanes in every version of the configuration, so they are split in one vote. A child waits for its parent in every topic. A split records its height, and a group does not begin if it would read across a split that its other topics did not share.
7. **No old program skips a topic.** A recipe that keeps one offset for each lane would take the second topic's events for repeats. So a join must name all the topics.

An event that is voted lost has no height. It goes straight after the one before it in its strand, which is the same place for every owner. An event from before the fifth rules has none either, and its lane waits, and says why.

## What it gives up

- **Calls stay small.** A call has one topic's events, and two busy topics alternate in every block. So a backlog is handled a block at a time, and a handler with a high cost for each call catches up slowly. A batch of mixed topics would mend that, but it could not have one fence.
- **A lane needs the next event of every topic in memory.** With large events, lanes could each hold a loan for one topic and wait for another's. So a lane that cannot go on gives up its slot. If there is no other room, it drops its large events too, and remembers only their heights.
- **Commits are shared.** One signed commit covers all topics, and each topic's archive keeps it whole. A reader of one archive thus learns the others' offsets and reasons for rejection.

## Cost

On four shared cores, with four brokers, 14 lanes, 8 workers and 11,000 events/s, which is the main job's load for each lane:

| Topics | Blocks a second | µs of CPU an event | Of which clients | p50 / p99, ms |
|---|---|---|---|---|
| One | 59 and 47 | 252 and 239 | 49 and 48 | 60 / 95 and 63 / 133 |
| Two | 60 and 30 | 240 and 206 | 52 and 45 | 60 / 147 and 90 / 156 |

The number of blocks follows how busy the machine is, and decides the cost, so only the first runs compare. They show no more CPU in all, 6% more at clients, and a worse tail. With 128 lanes at 5,000 to 10,000 events/s, most parts have one event. Two topics then sent clients 6 to 15% more bytes and had fewer blocks, so that p50 was 44 to 61 ms against 22 to 37. One topic of 256 lanes did much the same. `scenarios/two-topics.toml` is the main job, and has not been run at its full rate.

For a group of one topic, the benchmarks of a review, a move, a snapshot and a frame stayed within their noise of a fifth, and a frame has as many allocations as before.

## How it is checked

The simulator knows every event's height, and judges the whole order. The lab and the audit see only dates, which two blocks can share, so they leave ties alone. Few seeds have a liar that signs false ends: none of 85 caught a worker that believed one source. So that planted bug has a test of its own, in which each broker lies in turn.
