# Workers state their speeds, and lanes move by load

## The problem

At 400,000 events/s, each bad run had one slow machine of workers, whose lanes fell up to 11 s behind. In `slow-machines.toml` the p99 was 5.4 to 6.1 s and still growing. The stall rules are for hostile owners, so they wait, they blame, and they move nothing within a member. With four members the lanes left, all came back, and left again. A flood of 12 lanes moved 164 for stalling, and had four innocent members held back.

## Counts or speeds

A prototype tried two designs in the simulator. Each cell has the p99, and the lanes moved in 120 s.

| Case | Before | A worker states a count of lanes | It states its speed |
|---|---|---|---|
| One worker of four has a tenth of the speed | 61 s; 0 | 0.2 s; about 400 | 0.1 to 0.2 s; about 90 |
| All thirty are overloaded by half | 57 to 74 s; 0 to 82 | The same; 751 to 1,667 | The same; 0 to 79 |
| An outage of 5 s | 0 moves | 71 to 692 | 0 |

Only the group knows what arrives and who has room, so speeds won.

## What was built

The worker's part is in `client/worker/gauge.go`, `intake.go` and `pace.go`, and the group's in `core/group/pace.go` and `shed.go`. Replicated state has only integers. A speed counts events in 1,000 s.

- **A limited worker stays in the assignor's problem,** with a quota. The prototype left it out, which would have changed every member's ceiling.
- **A move for load has no deadline while its lane stands still.** Otherwise an honest call of 30 s would be cut off by each owner in turn. The deadline holds once the lane advances, or a liar could go on owning lanes that no longer count toward its ceiling.
- **Each lane has an allowance of moves for load.** A taker's speed is a guess until it is tried, so a flooded lane would go round the group.
- **A taker need not have reported since the giver fell behind,** as it had to in the prototype. Every worker says so at once when it is behind, the group waits one measurement, and a taker's commits must be on time. Waiting for reports would have sent all lanes to those that happened to commit first.
- **A worker that keeps up with ease states at least twice what it handles.** Handlers that cost the same for any batch are always busy, and would never show room.

These are single runs of 120 s in the simulator, on 512 lanes, made as the work went on. Workers make one call at a time unless the row says otherwise.

| Case | p99 | Moves |
|---|---|---|
| One of four has a tenth of the speed | 0.08 s | 79, and none came back |
| The same, with calls side by side | 0.16 s | 78, and none came back |
| Three of thirty can do half their share | 0.06 s | 23 |
| One of four has half the processor that it needs | 0.11 s; the prototype had 2 to 5 | 184 |
| One of four has half the link | 0.81 s, and 0.16 after the first 20 s | 198 |
| Four lanes' events cost 200 times as much | 0.64 s | 6 |
| All are overloaded by half, in a group of 4 or 30 | 50 to 71 s | 0 |
| An outage of 5 s, or one call of 1.5 s | | 0 |
| 12 lanes are flooded, among 30 workers | 0.04 s in the others | 193, and nobody was held back |

On real processes, one AMD EPYC virtual machine of 32 cores played `slow-machines.toml` at 40,000 events/s for 20 s. The first two rows took turns, and differ only in whether lanes move for load. Figures start 5 s after the workers slow down.

| Run | p99, ms | The worst second's p99 | Stolen cores | µs an event |
|---|---|---|---|---|
| Without moves for load | 6,144, 6,554, 6,963 | Over 6,800, and the group was still behind at the end | 11.4, 0.02, 0.01 | 393, 361, 361 |
| With them | 102, 42, 44 | 870, 757, 839 | 11.8, 0.01, 0.03 | 395, 359, 370 |
| The slow workers alone, once | 230, where acknowledgements had 223 | 778 | 4.1 | 404 |
| Three workers with links of 19 Mbit/s instead, once | 43 | 3,317 | 0.01 | 365 |

A review in which 300 of 3,000 workers shed, on 4,096 lanes, took 5.4 ms on a crowded machine (`BenchmarkShedding`). Two fifths of that was one needless count, which is gone. While nobody is behind or limited, a review only looks at each worker's flags.

## What failed

- **Late commits as the sign of a full link.** On a crowded machine with two slow stores, commits took up to a second, and healthy workers shed lanes. A worker now compares each arrival with its block's time, which shows a queue wherever it is.
- **That alone.** It shows the cluster's queues too. After a power loss on narrow links, healthy workers shed 3 to 80 lanes, and on an overloaded cluster up to 16. The first is now 0, since nothing moves for four times an outage's length. For the second, a worker whose events come late shows no room, and nothing moves while those have two thirds of the lanes. Two such cases then moved nothing in 20 seeds, against 4 of 16. Beside a group that was far behind on starved cores, 2 seeds of 10 still lost lanes. I did not find why, and the next 8 lost none.
- **The mean wait for vouchers as the sign of strain.** It rises only once a voucher has come, which took 2 s on a link that had just filled. One that is still awaited counts now. A handoff needs its vouchers too, so on real processes it paused 10 s until the fetcher stopped adding spares on such a link, and 3.5 s since.
- **Judging only the events that come.** In one seed of 59, a link was so full that nothing was verified for a minute, and the worker took its lanes for quiet. One that has had neither events nor its vouchers for 2.5 s now states next to no speed.
- **Lanes' moving sums as they were.** A giver keeps the lanes that seem lightest, and many of those were only lucky. It kept 90% of its speed where 67% was meant, and fell behind again. Each sum now moves one standard deviation toward the mean, which took 102 moves to 80.
- **Hope for a worker that is always busy.** A slow one with overlapping calls regained lanes and lost them again: 136 moves, and a p99 of 0.51 s. After shedding, it must be as quick as it ever was.

## Short turns

Where no worker has room, a flood's neighbours cannot move. With 12 flooded lanes among 8 workers, they waited behind full batches, and their p99 was 12.6 s. While lanes take turns, a call is now cut to about 60 ms beyond twice what a small one takes. That alone gave 0.91 s, and took the longest wait in the larger group from 1.9 s to 0.3. The flooded lane's neighbours were then on time, so its owner no longer said that it was behind, and it got only 793 of 1,000 events/s. One lane that falls ever further behind now suffices for such a worker.

## No excuse of the stall rules could go

| Without | What happened |
|---|---|
| The excuse for trouble that all share | An overloaded group made 1,607 moves in place of none, and all four members were held back |
| The patience for a busy lane | The flood made 1,123 moves in place of 193 |
| The pardon for lanes beside a flooded one | Nothing changed in two floods. But holders do not take turns and still need it, and the fourth rules keep its code anyway |

## Holders

A holder shows no calls. Its caller may pause a lane, or commit only every few seconds as Kafka's consumers do, and either looks like slowness. Its fetches say little too, since librdkafka reads 64 MB ahead.

So a holder is measured only when it finishes events, by the age of the oldest that it leaves in those lanes (`client/worker/pulled.go`). That is small for one that keeps up, however seldom it commits, and a paused lane gives no sample. It takes two late samples running, since one may follow a rebalance. One that keeps up states no speed, because what it finishes shows only what came. The group's rules did not change, so a hostile holder can say nothing that a hostile worker could not.

My first rule wanted most lanes of a commit to be late. That passed with a modelled consumer, but franz-go works lane by lane, and took 12 s to shed. One late lane now suffices.

## A flooded lane's member is not held back

With 8 workers and 12 lanes flooded at twice a worker's speed, those lanes moved after 80 s, and each honest member that lost one was held back for 6 s. That penalty did two things. It kept the lane from coming straight back, which the lane now remembers by itself. And it slowed the supply of fresh lanes to an owner that stalls them blamelessly beside a flooded one, so it stays for those. A busy lane has had 8 or 16 stall ages, beside which 6 s slow nobody.

Going by the lane's pending handoff would have needed no new state. But two members could then end both its owner and its next one in one block, and keep it for ever.

## What is left

- A worker with a full link cannot measure what it could carry, so it sheds too much, and finds its limit by trying. Each try that fails makes its lanes late for a few seconds, after rests of 20, 80 and 320 s.
- Ceilings come first. Of two members with one worker each, the slow one keeps a third of the lanes until the stall rules act.

## A lease is as long as the worker needs

A lost site's lanes paused for 3.4 s, nearly all of it the session timeout. And a process that read its answers over 2.4 s late never had a lease, since one runs from the sending of its heartbeat.

1. **Halve the default timeout.** That doubles the heartbeats, and a healthy worker would lose its lanes for a pause of a second. Rejected on paper.
2. **Read answers off the loop.** That does nothing where the link or the whole process is late. Rejected on paper.
3. **Let each heartbeat ask for its promise.** Chosen. A slow worker asks for a timeout and three of its round trips, up to four timeouts. A prompt one asks for half, and a broker makes use of that only if it has not heard the member's own broker either. It costs no heartbeat and no vote, since an answer without the field means one timeout.

In `site-lost.toml` at 5,000 events/s, the longest takeover fell from 3.3 s to 1.8 s, in one run each. At the full 40,000 it was 1.8 s too, in one run with a silence of 7 s, and no healthy worker lost a lane. A simulated worker whose round trip grew to 4 s was without a lease for under 0.3 s.

On a quiet machine it was then 2.0 to 2.1 s. Three later runs there, with a silence of 6 s, gave 1.89, 1.91 and 1.87 s, and acknowledgements paused for 0.41, 0.42 and 0.35 s. Nothing had been changed for this case, so the gain may be from [shared trips](../bugs/groups/backlog-on-full-cores.md) or from quicker ordering. Of such a pause, 1.55 s is the promise, about 0.15 s orders the brokers' statements, and 0.05 to 0.13 s brings the first events.

The price is that a prompt worker's calls pause if an answer suddenly takes over 450 ms, where it had 1.5 s. And a worker that pauses for a second or more, just as its member's broker freezes, can lose its session. As before, a promise ends with its connection, so a broker that restarts waits only one timeout.
