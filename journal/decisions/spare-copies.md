# Why a worker takes more than three copies

A [standby](standby.md) has since taken the place of the fourth and the fifth.

## The problem

On separate machines, workers took 4.4 copies of each event, where f+1 = 3 suffice. That is a third of what stores send them. The aim was about three, with no worse p99. **It was missed, and nothing was changed:** every rule that I removed bought its copies with the tail.

## Where the copies go

| Copies | Cause | Evidence |
|---|---|---|
| 3 | Needed | |
| 1 | The [standing spare](choosing-sources.md#a-standing-spare). A worker with stores starts with it, and keeps it for 30 s after any lateness | It stays even when hosts are stopped for only a thousandth of the time |
| 0.3 to 0.8 | A fifth source, which stays for 2 s after any holdup | On crowded hosts at 400,000 events/s, 300 workers added 2,404 spares for holdups in 22 s, and took 4.47 copies. At 2 s each, that is up to 0.7 |
| Under 0.1 | Trials of rivals | The same run had 22 of those, and 34 handoffs |

## The options

`BenchmarkCopies` has seven workers on real feeds, for 60 simulated seconds. Each broker stops at random. The figures are copies of each event, and the p99 of its wait in ms, for one seed. A spare starts at once here, which flatters the options.

| Part of the time that a broker is stopped | Today | No stay for the fifth | No standing spare, and a spare goes as soon as it can |
|---|---|---|---|
| 0.1% | 3.91, 0.7 | 3.91, 0.7 | 3.00, 0.7 |
| 2% | 4.04, 0.7 | 4.03, 0.7 | 3.07, 16 |
| 2%, and one dies | 4.05, 0.7 | 4.03, 0.7 | 3.06, 16 |
| 15% | 4.84, 21 | 4.43, 21 | 3.71, 35 |
| 5%, and two liars withhold | 4.28, 0.7 | 4.07, 0.7 | 3.18, 26 |
| 5%, and two drip | 4.40, 15 | 4.07, 1.9 | 3.22, 21 |
| 5%, and two forge | 4.41, 1.2 | 4.05, 0.7 | 3.21, 21 |

By that table the fifth source's stay could go, and I nearly removed it. But a real spare must first be told to the voter, and read what its home has not gathered. So I held each new source's first message back for 40 ms, and ran three seeds.

| | Today | No stay for the fifth | No standing spare |
|---|---|---|---|
| 15% | 4.83, 26 | 4.41, 41 | 4.00, 61 |
| Two withhold | 4.32, 0.7 | 4.06, 3.5 | 3.23, 58 |
| Two drip | 4.31, 3.1 | 4.08, 3.2 | 3.46, 56 |
| Two forge | 4.37, 1.3 | 4.08, 5.7 | 3.35, 56 |
| Spares for each worker, at 15% | 22 | 69 | 522 |

Dropping the stay saves 5 to 9% of the copies, but triples the spares that start on crowded hosts, which is the dearest thing that a store does for a worker. With no standing spare, the p99 becomes the patience and a spare's start, as soon as brokers are late for over about a three-hundredth of the time. Counted copies are those that workers received, so the benchmark, which counts those sent, shows a little more beside liars that withhold.

**A model that failed.** I first made spares slow by giving feeds a cache of 4 KiB and reads of 20 ms. Lanes then never left the path for old events, so every rule gave three copies and a p99 of 70 ms or more.

## What could work

- **A spare that is ready but silent.** Its home would gather the lanes, and send only when asked, from the first unverified event. It would cost a round trip and a short patience in place of a start. It needs a change to feeds, and [was estimated](homes-at-full-size.md) to save 6% of stores' time.
- **A standing spare that must be earned,** by lateness in over a two-hundredth of the time. That would give three copies in the first row alone, and no cluster that was measured has been so quiet.
