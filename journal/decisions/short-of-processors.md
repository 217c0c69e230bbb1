# Why delivery starves when processors run short

## The problem

Two cases looked like one fault, in which appends go on while delivery decays. They have different causes.

All real runs are on an AMD EPYC virtual machine of 32 cores. Its speed varied by half between runs, so compare only figures in the same place of a row. Figures are those of separate runs, in order.

## The main job on eight cores

```sh
taskset -c 0-7 tallylab run scenarios/clearing.toml --rate 110000 --duration 12s --set setup=15s --set drain=2s --set overtime=1s --set settings.retention_bytes=512MiB
```

**The workers' process starves, and the brokers do not.** The lab puts all 510 clients in one process, beside 21 servers, and the kernel shares cores by threads. The clients need about 3 cores of the 8, and get under 2. The brokers' feeds are under half busy, and their connections to consumers are full.

These ran alone and in turn. Events are in thousands, for the whole run. "Main" is `5b4ae3df`.

| Build | Acknowledged | Handled | Of those | Lanes lost | Cores of brokers; of clients |
|---|---|---|---|---|---|
| `00f8e015` | 909, 773, 1,033 | 156, 374, 302 | 0.17, 0.48, 0.29 | 5, 4, 3 | 4.8 to 5.4; 1.6, not known, 1.7 |
| Main | 932, 826, 889 | 668, 291, 300 | 0.72, 0.35, 0.34 | 45, 53, 14 | 5.1 to 5.2; 1.6 to 1.9 |
| Main, with the clients' process at `nice -10` | 932, 485, 591 | 976, 494, 599 | **All** | 0, 1, 0 | 3.8 to 4.1; 2.8 to 3.1 |
| Main, and producers wait while frames queue for their own process's workers | 879, 564, 425 | 848, 453, 413 | 0.96, 0.80, 0.97 | 0, 15, **126** | 4.6 to 4.9; 2.2 to 2.5 |

Handled events include repeats. With the servers on five cores and the clients on eight others, both builds handled all that they acknowledged and lost no lane, in three runs each.

**No brake sees this, and none should.** A wait is no debt if the owner's connection or credit caused it, since a group that is slow by itself must not slow appends. So no relay kept to a ration in any run of main. Nor does any broker trail, since execution takes under 10 ms. The clients' process does not starve evenly either: an event crosses it once to be sent, and three or more times to be handled, with a wait for the scheduler at each step. Heartbeats wait there too, so most lanes are lost for silence.

Four at a time, with the data in memory, no slow disk holds appends back, and the builds mostly do worse:

| Build | Handled, of acknowledged |
|---|---|
| `00f8e015` | 0.07, 0.28, 0.35 |
| Main | 0.04, 0.08, 0.35 |
| With no ration | 0.08, 0.08, 0.38 |
| With debts that feed the trailing rule, in its place | 0.17, 0.02, 0.43 |
| The same, counting every wait whoever caused it | 0.15, 0.02, 0.04 |
| Without the sleeper that calms Go's monitor | 0.02, 0.21, 0.06 |
| Producers wait for their process's workers | 0.24, 0.99, 0.92 |
| The clients at `nice -10` | 0.97, 1.00, 1.02 |

**What changed since `00f8e015`?** No commit was singled out, and alone on a disk main is no worse, but for its lost lanes. Its feeds are 36 to 62% busy where they were 8 to 16%, probably since they now spool late events. With the data in memory, its brokers took 5.6 cores against 4.9 to 5.3, and the clients got what was left. Whatever lets brokers take more of a shared machine makes this case worse.

**Neither cure was kept.** A priority for the lab's clients would change the test and not the product. Producers that wait are a new brake, which helps only where they share a process with workers, and the crude form lost more lanes. It also went by sources' own dates, which a liar can set. **So this case still fails.**

## A backlog on servers that are short

Four brokers on two cores carry 33,000 events/s over 4,096 lanes, which takes 1.7 to 2.0 of those. Their spools have 64 MiB. The clients have four other cores, and all workers are paused for 20 s. Each run of four or five designs was side by side, and lasted 60 s after the pause.

| Design | Seconds until the oldest event was under 3 s old, in steps of 5 | Least appends a second |
|---|---|---|
| No brake | Never, three times | 10,000 to 16,000 |
| The ration, down to half of what is committed | 60, and never in five more | 4,000 to 7,000 |
| **The ration, down to an eighth** | 30, 45, 40 | 3,000 to 5,000 |
| Debts feed the trailing rule, with no ration | 30, not in 60, 55, 50, 30, 40 | 2,000 to 4,000 |
| The same, with a least grant of 8 KiB for 256 | 30, 35, 30 | 1,000 to 2,000 |

**The ration is too gentle.** Under it, delivery and appends fell together, to about 12,000 and 6,000 a second, with both cores full. A backlog that lasts is read more and more from bundles, at up to 18 MB/s at one broker, and that costs far more than a spool. The harder brakes probably win by ending it sooner. At 42,000 events/s, the ration of a half was never level in three runs, and the debts' rule was in one.

## The ration, or debts in the trailing rule?

For the second, each feed takes the median of the time that it has let each member's lanes fall behind. The (f+1)-th of those, among voters' workers of voted groups, is added to the broker's lag. These are seeds 1 to 3 of `BenchmarkLastingOverload`, which has two liars.

| Design | Best 18 s, events/s | Worst later 18 s, of that | Largest backlog, s | Until producers were level, s |
|---|---|---|---|---|
| No brake (seeds 2 and 3) | 154, 192 | 0.63, 0.51 | 93, 71 | 10, 11 |
| The ration, down to a half | 289, 294, 301 | 0.96, 0.86, 0.80 | 5.4, 3.5, 3.6 | 16, 15, 20 |
| **The ration, down to an eighth** | 316, 296, 260 | 0.93, 0.96, 0.87 | 5.6, 3.7, **11.6** | 13, 12, **22** |
| Debts in the trailing rule | 187, 228, 203 | 0.70, 0.46, 0.61 | 52, 58, 53 | 13, 11, 9 |
| The same, with a least grant of 8 KiB | 194, 245, 242 | 0.54, 0.57, 0.56 | 70, 47, 44 | 12, 10, 12 |

**The ration stays, and the other was not built.** The debts' rule is as good where all brokers are short alike, but beside liars it leaves ten times the backlog. My guess was that the least grant is too much for so small a load. Lowering it changed little, so that was wrong, and the cause was not traced. Workers there change sources often, so that each broker may owe few lanes, which also defeated [the ration's first form](appends-give-way.md#what-was-tried).

## What is left

- The ration has since become [a window](window-on-the-backlog.md), which falls to an eighth.
- **With an eighth, the third seed misses the case's goals for the backlog and for producers,** which it met with a half. The second now meets all. The case is chaotic, and three seeds cannot tell a cost from chance.
- A ration that has fallen further takes longer to grow back, at 15% a second. That was not measured on separate machines.
- Nothing changes while there is no ration, so the healthy case was not timed again.

The code of the deeper ration is `8f0ab6d7`, and that of the other trials is `26f4e2b6`. Both are in the history, and neither is in the tree.
