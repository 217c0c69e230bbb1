# Warning a worker before a stall

From the eighth rules, a group warns a worker when one of its lanes' clocks is half run. The worker then asks every broker. The judge has not changed, and has no new excuse.

## The problem

[At the full load](seventh-at-full-size.md), healthy workers lost two lanes after one outage and four on the worst day. The records had only the times of handler calls.

| Run | Workers | What they show |
|---|---|---|
| `brief-day.toml` | One, both lanes | No call for 3 and 4 s after the first ones that followed the freeze. Each heir was level within 3 s |
| `worst.toml`, the kill | One, three lanes of four | Two had no call from the kill until they moved, and each heir had one at once |
| `worst.toml`, the freeze | One, one lane of five | Calls in most seconds, ever later |

So the trouble was one worker's and not its lanes', and in the first two other brokers had the events. The records could say no more, so a stall now explains itself in three logs, each line with the words `has stalled`.

- The worker says what the lane's first uncommitted event waited for in the last 6 s, and what each broker had sent or why it was not asked.
- Each voter gives the lane's age, clock and offer at up to 20 reviews, with every stated debt and whether it counted.
- Each source says how far it had come, and what it waited for.

## The cause

The simulator then lost lanes in 3 seeds of 36 (`slow_sources_test.go`, in a milder form). It has stores, a freeze or a loss of power, two liars that withhold events or vouchers, and slow stores at one or two honest members. In all three, **the judge was right by its rule, and the worker had not asked.** Sound brokers had gone unused for seconds.

[The judge's argument](offered-stalls.md#what-sources-say) takes it that a worker turns to spares after 2 s. It often does not.

1. After an outage, 3 s of each wait are excused, and a backlog adds 2 s of patience. That is the whole stall age.
2. It then adds one spare in each 2 s, which may be a liar or the slow store.
3. It drops sources by their events. One worker kept both liars, which had owed it vouchers for 6 s, and left three sound brokers unasked.
4. If none of its sources sends a lane anything, nothing looks held up, and it never asks another.

The first guess was that the time spent waiting for one slow source counted as offered. It does, but rightly, since the others had the events. To excuse it would let any worker keep a lane by choosing a slow source.

That the losses at full size had these causes is likely and not proved. The next such run will say.

## Options

| Option | Verdict |
|---|---|
| Count the debts of sources that are past or short of the committed offset | Most debts in the logs were of that kind. But a worker can make them by never committing, or by rewinding |
| Shorten the worker's patience | It exists because spares deepen a backlog that all share, and a worker cannot tell which kind it is in. Nor does it cover the fourth cause |
| A warning for each lane | A worker with many lanes would have a new assignment at most reviews, and it needs f+1 brokers to show the same one |
| **A warning for each worker** | Chosen. The group knows when lateness is shared, owed or falling, and warns nobody then |

Only the last was built. A warning lasts a second past the last review that called for it. While it does, the worker commits at each period of its gauge. Unless its handler is the cause, it also subscribes at every broker, and has them send all that a commit needs. With f liars and f slow brokers, f+1 sound ones are among those. If more are slow, they state debts. About 3 s are left for that.

## Figures

Each is one run of each seed. "Without" ignores the warning.

| Case | Without | With |
|---|---|---|
| 200 events/s, one or two slow members, 12 seeds: lanes lost | 7, in two seeds | 0 |
| 260 events/s, which the links barely carry, two slow members, 9 seeds: lanes taken | 10, in two seeds | 0, and none in three more seeds |
| The same: lanes that moved for load | 16, in two seeds | 12, in three |
| The same: until delays are normal | 18 to 42 s, and 30.6 on average | 21 to 55 s, and 31.9 on average |

**Tests.** `TestAnOutageBesideLiarsAndSlowSourcesCostsNoLane`, `TestAWorkerThatIsSentNothingAsksEveryBrokerBeforeItsLanesStall`, `TestAWarningAddsNoSourceForAHungCall`, `TestAWorkerIsWarnedHalfAStallAgeBeforeItLosesALane`, `TestNobodyIsWarnedOfLatenessThatIsSharedOrOwed` and `TestTheLogsSayWhyALaneStalled`. `BenchmarkSlowSources` plays more seeds.

## What it costs, and what remains

- A warned worker takes up to 7/3 of the copies, in all its lanes. If its own link is the limit, that slows it further.
- A broker that is [over 8 s behind](../bugs/groups/debts-that-did-not-count.md) in execution, whose store is down or whose own link is full states no debt. With over f of those beside f liars, a healthy worker can still lose a lane unless its lateness is shared. The overloaded run across sites, which lost 593, was in that state. Its losses are not traced.
- In a backlog that outlasts the outage's allowance, healthy workers still give up lanes for load, in good order. Three of the four that did had added no source for a warning. They probably take their sources' full links for their own.
- A cut `rogue-workers.toml` contained its rogues too late, with warnings or without. [They had arrived more slowly](../bugs/groups/rogues-arrive-slowly.md).
