# Which of a consumer's rules for backlogs the spool replaces

## The problem

A consumer had several rules for sources that send a backlog slowly and out of step. With [the spool](spool.md), I expected all of them to be idle. **Only `rationed` could go.** Brokers still ration old events: on the worst day at full size, a store's share for a member fell to 150 KB/s, and one store's was full for 86% of the time.

## Each removal

`BenchmarkLateGroup` gives the p99 in ms of a group on time beside a late one, with the lanes that healthy workers lost in brackets. Its figures at 22 MiB/s swing widely with any change.

| Removed | 22 MiB/s, seeds 1 to 4 | 30 MiB/s | Tests that fail | Verdict |
|---|---|---|---|---|
| Nothing | 2,208, 2,960, 2,878, 1,839 | 488 | | |
| `rationed`, which chose another order and patience for dropping spares | 2,545, 2,405, 2,431, 1,560 | 517 | None | **Deleted** |
| That and `round`, the time allowed for a source to come to each lane | 5,766 (9), 2,576, 1,339, 1,426 | 504 | None of those on throttling | Kept, for the lost lanes. The evidence is thin |
| Those, `timeFor` and `excuse` | 2,897 (8) | 556 | `TestThrottledSourcesBringNoSpareThoughOneIsFarAhead`, also with only `excuse` removed | Kept |
| `worker/overtake.go` | 2,160 (2) | 489 (4) | `TestAWorkerKeepsItsLanesWhileEachSourceIsLateWithAnother`, and `TestAWorkerLeavesInGoodOrderWhileEachSourceIsLateWithAnotherLane` | Kept |

The six cases of `TestOverloadPasses` from `TwiceTheLinks` to `BacklogThatOutgrowsSlowRounds` that I ran, which leave out `ManyClients`, gave the same figures to the last digit without all four rules of the fetcher. So did `PowerLoss` without `round`. Without overtaking, two differed by under 2%. So those cases cannot judge these rules.

On real processes I shortened `catch-up.toml` to 24 s, at 45,000 events/s with the group 10 s late, on 32 cores. The two builds ran in turn.

| | Seconds until usual | Bytes to and from clients, for each of payload | Seconds that cores waited for their host |
|---|---|---|---|
| All kept | 7, 8, and never | 2.53, 2.46, 2.35 | 1, 77, 388 |
| Without the fetcher's four | 10, never, and 11 | 2.67, 2.54, 2.74 | 99, 281, 85 |

A shortened `drain.toml`, with 120,000 events on three cores, was usual after 2 s with and without each of the fetcher's rules.

## The three rations of large events

These looked like one rule written three times. But each bounds events in a different place, and makes room in the only way that its place allows.

| Where | It bounds | It makes room by | Without its bound |
|---|---|---|---|
| `fetch/credit.go` | Events on their way, or not yet taken | Dropping a source that keeps a loan | Not tried |
| `worker/runner.go` | Those in handlers' hands, which cannot be taken back | Counting a slow call by its bytes | 151 calls had a large event at once |
| `bridge_room.go` | Those that a stream has shown, and nobody has pulled | Dropping them, to fetch them again | All 96 lanes held one |

To hold a loan until the consumer is done would share the counting, but both ways of making room would remain, and stuck lanes would hold the loans that others wait for. I did not build it. All three stay.
