# Kafka programs that keep their defaults

Programs with ordinary settings repeated thousands of records, or could exhaust the gateway's memory. All figures are from real processes with four brokers, on three cores that other work often shared. Each is from one run unless it says otherwise. The tests are in `ordinary_test.go`.

## Slow listeners

Java's client handles up to 500 records between polls, and only then commits or heeds a rebalance. At 30 ms each that is 15 s, which is past the handoff deadline. The old rule made answers smaller only after a commit had come too late, and it then grew them without limit.

That rule is replaced by a *portion* (`consumer/portion.go`). An answer holds what the consumer commits in a fifth of the time that its group waits, and 16 records at first. It [was later mended](../bugs/kafka/portions-starved-programs.md) for programs with a fixed cost.

| Three listeners, and 3,000 payments | Calls before | Calls after |
|---|---|---|
| One member, committing after each poll | 4,675 in 96 s | 3,000 in 58 s |
| One member, committing by timer | 4,563 in 95 s | 3,000 in 56 s |
| Three members, committing after each poll | 3,350 in 58 s | 3,000 in 58 s |
| Three members, committing by timer | 3,678 in 75 s | 3,000 in 58 s |

These simpler rules lost on paper:

- **The rate of fetches alone.** librdkafka fetches a whole backlog into its queue at once, so it would look quick.
- **The rate of commits alone.** A quick consumer of a quiet topic would look slow, and so would one that waits a second for each commit. So the time for which it awaits the gateway never lowers its portion.
- **No growth before a commit.** Most clients first commit after 5 s. So fetching earns up to 512 records.

**The cost** falls on a quick consumer that starts on a backlog and commits by timer. kcat took 8.1 s for 610,000 records in 512 lanes, where it had taken 3.1. The likely cause is that each answer has one record a lane until the first commit, at 5 s. A larger portion before that was not tried.

## Commits

Each commit waited for a block in its turn, and heartbeats waited behind them all. A commit now begins once the one before it has begun, and a third goroutine sends the answers in order. Any other request still waits for the commits before it, and so finds them made.

Two librdkafka consumers committed after each of 500 records a second, and a third joined. Before, 148 commits a second were answered, and 3,713 records were repeated. After, 499 were answered, and none was repeated.

Under KIP-848, librdkafka hangs up on a heartbeat that outlasts their interval, so it is now given a second. Other clients keep 100 ms, since a lane moves only at a heartbeat. No librdkafka with that protocol was at hand, so only the interval itself is tested.

## Turns

An answer took lanes in the request's order, up to 1 MB from each. Now the lanes that have waited longest go first, and share the portion evenly. Two consumers drained 60,000 records in 512 lanes.

| Start | A lane's first record, before (median, worst) | After |
|---|---|---|
| Together | 8.0 and 35.3 s | 1.2 and 10.2 s |
| A second apart | 7.5 and 13.8 s | 1.2 and 11.5 s |

No lane stalled in those runs, before or after. Three more runs of the new code shared their cores with compilers and tests. They had 0, 4 and 30 moves for stalling. The last took 76 s in place of 39, had 226 moves at the deadline, and repeated nothing. Its cause was not found.

## Memory

Each consumer's fetcher had 64 MiB, and 80 large events beside. Now all of a gateway's holders share a `fetch.Commons`. Their lanes divide one even part of 48 MiB, and busy lanes share one pool of 128 MiB. A stream can hold as much again. Loans and places for large events fall as consumers and events grow, down to five events for each consumer, so that none can be stopped by others.

Credit cannot be taken back, so consumers that came early keep larger shares until they use them. The even part can thus reach 48 MiB times the harmonic sum of their number, which is 360 MiB for 1,024. To divide the whole 64 MiB that way lost on paper for this reason. Fixed parts for each newcomer lost since latecomers would stay poor.

Connections also kept two buffers of up to 8 MiB each. Those are now lent for one answer.

With 64 slow consumers of 512 lanes each, the live heap had passed 2.4 GiB at `00f8e015`. It now stays at 1.0 to 1.1 GiB, which includes the state of 32,768 lanes. That state has no bound but the number of consumers.

## The rest

- **`fetch.min.bytes`** is honoured, which took 59 fetches a second to 2, and 1,375 KB/s to 136 for 50 KB/s of values. An answer leaves early if a lane can hold no more or the portion is full, since waiting would then only slow a backlog. Nothing counts as sent while it is held.
- **A fetch session** belongs to its connection. Clients begin another when theirs is unknown, so the gateway needs no cache.
- **A static member** ends its predecessor at the same gateway, which is then told `FENCED_INSTANCE_ID`. Told to join again, the two would take turns. The seventh rules' judge of stalls had already begun to free such lanes, but only after deadlines.
- [A numbered batch outlives its connection](../bugs/kafka/kcat-after-outage.md).

All guesses about libraries are in one table, in package `quirks`. Fetching has a type of its own, but no package, since it shares the catalog with every other request.
