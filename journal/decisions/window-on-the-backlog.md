# The ration is a window on the backlog

## The problem

[The first ration](appends-give-way.md) kept overload from collapsing, but it wasted capacity. It had seven rules for cutting and growing, and each had been added after a failure.

- On 268 machines beside two liars, it began when the group was 1.7 million events behind. It then cut appends to half of what was committed, and delivery fell from 660,000 events/s to 397,000 for four seconds.
- On more crowded machines, appends swung between 290,000 and 590,000 a second, every 8 s.
- After a pause on busy servers it [cut too little](../bugs/groups/ration-too-gentle.md).

## The rule

Appends get what the group handles, and a quarter of what its backlog is short of 0.8 s. So a level group's ration is a fifth over what it handles, and one that is 4.3 s behind gets eight times what is appended. The old floor stays: lanes that are on time may always grow by an eighth. A ration begins when over f members' lanes are kept waiting and lose ground, and ends 8 s after a group was last kept waiting with half of that backlog.

That replaces the wait for a deep backlog, the deepest cut, the early cut, the three ways to grow, and the rule for a group that is slow by itself.

## The formula was the lesser part

My first form swung more than the old ration. Traces of each broker's figure and each relay's showed four causes, of which the first three were old.

| Cause | What showed | Fix |
|---|---|---|
| Only brokers that were short stated a ration. They execute last, and their word waits behind their full links | A cut took 2 to 4 s to reach relays | Debts are replicated, so every broker states a ration for over f that are short. Seed 1's largest backlog fell from 6.1 s to 2.3 |
| Each stream is offered what the others leave, by their use over 1.5 s | After a rise, streams sent 1.35 times two seconds' ration | Their use over 0.2 s counts too |
| Workers commit at common instants, and figures are taken at others | A backlog's figure varied by a whole interval between commits | Each offset is dated by its commit, and a lane is taken to have kept its pace since |
| A dip in delivery cut the ration twice, once as a rate and once as a backlog | The backlog ran out after each dip | A lower rate is believed by two fifths a second, and not at all while there is no backlog |

## What it gains

These are seeds of `BenchmarkLastingOverload`, before this release's changes to sources and spools. The case is chaotic, and its means vary by about 10.

| | Mean events/s | Worst later 18 s, of the best | Largest backlog, s | Until producers were level, s |
|---|---|---|---|---|
| The first ration | 278, 264, 253 | 0.94, 0.83, 0.92 | 3.6, 2.6, 7.0 | 12, 18, 17 |
| **The window** | 276, 263, 267, 276 | 1.00, 0.94, 0.92, 0.92 | 2.4, 2.3, 2.2, 2.6 | 11, 11, 11, 10 |

So delivery is steadier and the backlog smaller, but the mean is no higher. The first ration's 0.80 to 0.86 in some seeds was probably the first two causes above. I did not trace the commit at which those seeds fell.

Four real brokers on two cores, whose workers were paused for 20 s, were level after 23 to 57 s in five runs of five. The first ration was never level in five of six. Other work shared that machine, and it was a third quicker in the two best runs. One run then lost 9 lanes for stalling and 70 for load, as producers sent their own backlog. Its logs were not kept.

## At full size, and what that changed

The second cluster ran the first form (`86fc1905`), with every other candidate of that day. No run lost a lane.

| Run | The first ration | The window |
|---|---|---|
| `ramp-liars.toml`, events/s at the limit | 660,000, and 397,000 at worst | 760,000, and 644,000 at worst |
| Its largest backlog | 1.7 million | 0.97 million |
| `power.toml` was usual after | 14.5 s | **17.2 s** |
| `worst.toml` | | All 64 million were delivered, with 1.06 million behind at most. It missed its 20 s |

**After each outage the window did harm.** Appends begin a second or two before delivery and commits, so the group seemed to handle nothing. The ration fell to 28,000 events/s, the backlog ran out, and capacity was then learnt at an eighth a second. So a group now brings no ration about for 5 s after an outage, a restart or its first worker. Trailing covers that time.

Reading the rule again found two more faults, and each has a test. A lull in appends passed for a fall in capacity. And f members that committed in bursts could lift a ration, since only losses were capped at the (f+1)-th member's.

With those fixes and the other changes, the lasting overload's means were 293 to 300, its worst spans 0.96, **0.83**, 0.98 and 0.93, and its backlogs 1.9 to 2.5 s.

## What lost

"The ramp" is the machines of `BenchmarkAPowerLossBesideLiarsAndSlowHosts`, offered 2.5 times their load for 24 s. Each of its figures is one seed, and is the thousands of events that were handled.

| Option | The lasting overload: means; worst spans | The ramp |
|---|---|---|
| The first ration | 253 to 278; 0.83 to 0.94 | 57.0, with 6,700 behind at most |
| **As built** | 263 to 282; 0.91 to 1.00 | 60.5, with 3,600 |
| A backlog of 1 s, neared over 2 s | Largest backlogs of 2.3 and 4.3 s; 0.93 and 0.89 | |
| 1 s over 4 s, with every dip believed | 248 to 263; 0.83 to 0.94 | |
| 1 s over 4 s, with rises believed as slowly as dips | 254 to 269; 0.82 to 1.00 | 58.1 |
| 0.75 s over 6 s, likewise | 260 to 280; 0.94 to 0.98 | 60.6, but it grows by only an eighth |
| 1.5 s over 6 s (`026766ed`) | | 57.1 |
| A broker that has lately trailed counts as a cause, though nobody owes (`1415969f`) | 252 to 270; 0.86 to 0.91 | **51.9** |

The last surprised me. It held the backlog tightest of all, and so no worker was ever late enough to leave its slow source. The whole cluster then went at two slow members' pace. A brake must leave workers room to mend what they can.

**Trailing stays.** With grants that never shrink, on a later build, the ramp handled 66.9 against 68.9, and was 6,800 behind against 3,800. A store that is behind with gathering owes nothing, so no ration sees that queue. Topics with no group need it too.

**Members still share a ration evenly.** The oldest sends are a flood's, so putting those first gives f members the cluster. Shares by past rates are the same gift, a minute later. So the busiest member waits longest: at full size its p99 was 12 s, against 5 to 9. That costs capacity once its relays cannot carry what the others leave. After the worst day's freeze, four of them were full for the last 8 s, while delivery fell from 670,000 a second to 420,000. A member might safely get more only for what an outage kept it from sending, since f members cannot cause one. That was not built.

## What is left

- A ration begins only once debts are stated, which takes a second of lost ground. Where appends can leap to twice what is delivered, the group is about 3 s behind by then. A shortage that lasts can so come back every 20 s or so, if the window holds the backlog too low for any debt.
- After a shortage, appends grow by about an eighth a second until the ration ends.
- A healthy worker can still hand lanes over for load, as two did in one simulated run of twelve. Its handler was idle, and no lane had stalled or waited long, so it must have taken f+1 slow sources for a full link of its own. The group ignores that only while two thirds of its lanes are late. No rule was changed, since that costs a handover and brings no blame.
