# From a held bundle to an executed block

A broker executes a block while its ACCEPTs are synced and sent. Reports leave out the bundles of blocks in flight, and with stores two heights may overlap on one site. No vote, root or format changed.

## The problem

These are the mean ms of runs [at full size](full-size.md). The last column leaves out the seconds in which the leader's host was most crowded.

| | 400,000/s | 1.2 million | 2 million |
|---|---|---|---|
| Between blocks, and what the pace asked for | 7.7 and 6.9 | 14 and 4 | About 18 and 4 |
| From the leader's sync of a bundle to its proposal | 8.1 | 15.3 | 19.5 |
| A height at the leader, and at a follower | 6.5 and 5.0 | 13.9 and 10.5 | 17.9 and 11.1 |
| Execution, at the median voter | 1.3 | 4.1 | 6.3 |

I expected reports to be out of phase with proposals, and they were not. The gap counts from the last proposal. By the schedule, a report is about 1.7 ms old when it is proposed. So of the 8.1 ms, 4.1 is the wait for the next block, and the remaining 2.3 is the fifth member's sync coming after the leader's. A height is three hops and two syncs in turn.

At the higher rates the loop of agreement was a sixth busy, so heights were waiting in links and on disks. The gap between leader and follower grew with the reports: each named all that was pending, and a block carried five to seven. A slower height made them longer still.

## Execution begins at the lock

A lock comes two syncs and a hop before the decision, which is longer than most blocks take to execute. The outcome stays inside the executor until its block is decided. It is not signed, indexed or checkpointed before then.

If another block is decided, or a recovery carries that one, the broker restores a snapshot and runs the decided blocks since. A lock that f+1 honest brokers have synced is always decided, so this needs a change of leader at just that moment. A snapshot is taken about every 32 blocks.

`with-stores.toml` ran for 9 s on 32 cores, in turn with the commit before. The later build had all three changes, of which the other two hardly act there.

| | Before | After |
|---|---|---|
| Mean ms from ready to signed | 0.81, 0.77, 0.66 | 0.11, 0.09, 0.08 |
| p50 / p99 | 28.5 / 49, 27.8 / 49, 23.7 / 37 | 28.2 / 53, 24.6 / 39, 26.2 / 45 |
| Voters' cores | 4.8, 4.6, 3.9 | 4.8, 4.2, 4.4 |
| Core-seconds stolen | 13, 9, 0.2 | 6, 0.4, 3 |

The stage is gone, but the host's noise is larger than that in the whole. Going back is too rare for seeds to find, so a build that went back at one block in seven ran 160 of them, and none failed.

## Reports leave out what is in flight

Under the fifth rules, a report begins where the last valid proposal ends. It is whole again once no block has been proposed for 50 ms, at a change of term, and once the leader [has shown a block that it did not mean](../bugs/brokers/false-drafts-starved-a-stream.md).

That would have let a leader starve a stream by keeping one of its bundles in flight, since no report would then prove its next. So what is due is worked out from the blocks in flight too, and the leader keeps such evidence until it can use it.

| `BenchmarkDelivery` | The leader's KB/s to voters | p50 / p99 |
|---|---|---|
| One site, slow virtual | From 4,672 to 3,485 | From 32.6 / 41.6 to 32.5 / 41.2 |
| One site, crowded virtual | From 3,421 to 2,314 | From 69.2 / 85.4 to 68.0 / 82.6 |
| Four sites, slow virtual | From 9,912 to 3,235 | From 105.7 / 134.0 to 104.7 / 135.1 |
| Four sites, withholding relay | From 9,742 to 3,139 | From 90.2 / 120.5 to 91.3 / 122.0 |

That has seven relays and links of no limit, so it shows the bytes, and little of the time that they take. Across sites the leader read 5 to 10% more frames.

## Two heights on one site

With stores, the leader proposes after 8 ms, or the pace's gap if that is longer, though one block is undecided. That makes no more blocks than a quiet cluster does. In the crowded layout, it took blocks from 70 a second to 122, and events from 68.0 / 82.6 ms to 64.1 / 77.7. It changes nothing where heights keep up, which may be why [an earlier try](full-size.md#the-second-cluster-the-tunnels-take-the-processors) showed no gain.

My first version cost quick clusters 2.4 ms. The schedule's alarm was not set again once it was set, so the time for overlapping hid the earlier one for an ordinary block. None of the layouts that I had timed was quick enough to show it.

## At full size

Three runs at 400,000/s had all three changes. They were on another cluster, where every role took a fifth to a third more processor time, so they prove no gain. Execution added 0.9 ms, and a fifth to two fifths of it still began after the decision. Heights took 9 to 12 ms at the leader, and blocks came every 8.5. A round trip to a quorum took 3 to 5 ms, and the pair of syncs 1.5 to 4. Events took 51 to 58 / 95 to 104 ms, of which 15 to 17 went on stores' syncs, late payloads and the third copy, against 5.6 before. The pace follows only voters' lateness, so it does not ease for stores that are short of processors.

## Idle brokers

Relays now send their empty bundles at common instants, a beat syncs no decision that votes are about to, and two notes a block wake no thread. Beside 300 workers, an idle broker's switches fell from 1,560–1,640 a second to 1,480–1,500. Its time did not: 12.2, 10.5 and 9.8% of a core before, and 11.6, 10.2 and 10.5 after. **The goal of 5% is still missed.** Socket calls and the scheduler are about half, mostly for 730 statuses and heartbeats a second, whose periods set how soon a failure is noticed.

## Not built

| Idea | Gain on paper | Why not |
|---|---|---|
| The state folder's note holds a copy of the vote, so that both syncs go side by side | 1 ms | A second way to recover a vote, in the code that prevents forks |
| An ACCEPT under the WRITE's sync | 1.4 ms | After a power loss, a broker could have a lock and no certificate for it |
| Reports say what has arrived, and the leader lists that as [eager](eager-bundles.md) | 1.4 ms | Slow brokers would repeat most WRITEs, and one late disk too many holds up every bundle |
| Hash only the lanes early, which needs no going back | Half of execution | Results, requests and seals would still follow the decision |
| A larger allowance for hold-ups across sites | Under 5 ms at p99 | At four sites, near members rested for up to 16 s, and their bundles took 120 ms in place of 90. But the farthest member's took 132 anyway, and a relay that withholds would never be rested |
