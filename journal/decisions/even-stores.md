# Even stores, and a share for a narrow link

A member goes at the pace of its fullest store. The voter now deals workers out by bytes, and cuts a store that has a queue only down to what it has been seen to carry. In the simulator a member holds 4 to 8% more before its p99 breaks, and moves half as many streams beyond that. **With equal stores it delivers no more in an overload.**

## The problem

These are from `501efc81` on 268 machines.

- **Workers lay by lot.** At a steady 400,000 events/s, one member's equal homes sent their workers 28 to 81 MB/s. No worker was ever moved to a home, so after an outage they stayed at whichever came back first.
- **Streams swung at the wall.** One member's stores took in 34 to 222 MB/s from relays. A ramp of a minute had 346 moves because bundles came late, 224 because a store was slow, and 187 to even those out again.
- **Timers misled there.** Stores that lost 1 to 4% of their cores showed strains of 2 to 5 once links were full, and one was cut to 8% of a share.
- **Nothing saw a link.** In an earlier run, stores that could send 150 MB/s beside siblings' 250 to 300 were never cut.

## Why the first trial failed

An earlier trial added the time that siblings wait for a store to its strain, and gained nothing. Built again, it was worse than no rule: equal stores delivered 1,759 events/s against 1,938. A link has no queue until it is full, and then the fullest has all of it. So that store's strain is many times the middle one's, however slight its excess. It was halved step by step, often to nothing, and its streams then filled the next. The cut went round all six.

A queue says that a store is full, but not by how much. What it then carries says that.

## What was built

**A store with a queue keeps what it has carried.** Each store times a call to each sibling ten times a second, on the connection that brings its pushes. A store's *wait* is the middle sibling's, beyond the least that it has seen. From 20 ms and 1.25 times the middle store's lateness, its share is cut. But it stays at 0.9 or more of its bytes in and out, over the most that any sibling has carried. So an equal store loses about a tenth, and one with 55% of the link settles near a half. Such a cut does not mark the store as slow.

While half of a member's stores have queues, late timers cut no deeper either, a store may be silent for 600 ms in place of 300, and no stream flees for coming late.

**The voter moves workers by bytes.** It knows each worker's home, and what is appended to its lanes. Twice a second it relieves homes that have a sixth more than their part. The home names the better one in a status, and the worker dials that before it leaves, so the source is never down and earns no fault. Workers that are idle at the member are spread apart from the rest. This replaced turning workers away by lot.

- No worker goes to a home that is later than its own. Workers leave a slow home by themselves, and my first form sent them back.
- One that is behind stays with its spool, unless its home has half too much.
- A worker that reads slowly changes neither its weight nor any wait. Filling a link by reading fast costs that store about a tenth of its share. A liar can move a worker once in 5 s, and keeps its arrears.

## The options

`BenchmarkEqualStoresAtTheWall` and `BenchmarkNarrowStoresAtTheWall` have four members of six stores, whose links bound both ways together. The load is uneven, and rises from 1,200 to 2,100 events/s in steps of 60. *Held* is the last rate with a p99 under 500 ms, and *beyond* is what was delivered in the last 10 s. These are seeds 1 to 3, on the delivery rules of `501efc81`.

| Stores | Rule | Held | Beyond | Streams moved |
|---|---|---|---|---|
| Equal | Before | 1,500, 1,500, 1,440 | 1,780, 1,790, 1,682 | 236, 259, 293 |
| | Even homes and measured cuts | 1,560, 1,560, 1,500 | 1,782, 1,703, 1,700 | 153, 128, 127 |
| One has 55% | Before | 1,320, 1,200, 1,260 | 1,501, 1,443, 1,559 | 393, 427, 384 |
| | Even homes and measured cuts | 1,260, 1,320, 1,440 | 1,610, 1,533, 1,608 | 219, 191, 200 |
| | And none to a later home | 1,380, 1,320, 1,380 | 1,621, 1,528, 1,624 | 178, 234, 194 |
| | **And cuts from 1.25 times the middle, not 2.5** | 1,380, 1,320, 1,380 | | |
| | The same, from 10 ms | 1,440, 1,320, 1,380 | | |

The narrow member has 92.5% of the links, and holds 88% of what the equal one does. It held 85%. The last two rows were shorter runs. I kept 20 ms because real stores' round trips swell by several ms under any load.

These single runs had a step to a fixed load, with only outward links bound. They are what each part does alone.

| Case | Before | Even homes alone | With the wait as a strain | With measured cuts |
|---|---|---|---|---|
| Equal, 1,400/s: homes' bytes to workers, % of a link | 18 to 56 | 32 to 43 | | |
| Equal, 2,100/s: delivered | 1,983 | 1,938 | 1,759 | 1,937 |
| One has 55%, 1,700/s: events behind after 20 s | 130, and 1,748 with seed 2 | 3,723 | 4,363 | 147 |

So even homes alone do harm beside a narrow link. Moving workers that were behind took the second row to 1,884. Commit `6b6905c0` has the wait as a strain.

## What it costs

Each store makes ten calls a second to each sibling, and asks the kernel about each of its connections as often. A moved source begins its lanes again. A member whose homes differ by less than 1 MiB/s moves nobody, so a light load has no moves but for dozens of workers at one home.

## What remains

- **There are still three measures of lateness.** A wait covers processors too, but real round trips vary by more than the 1.2 ms of late timers at which a crowded store already holds up its member's p99. Such a store is still cut to nothing while its siblings have room.
- Beyond the wall, links were already 85 to 90% full, and a third of that was for sources that workers had just changed. Evenness cannot win that back.
- Streams are whole, and stores have four or five each, so they stay up to a quarter apart.
- A cut share is given back in time even if the link is still narrow, at most once in half a minute in the end.
