# Figures of earlier builds

[The manual](../../docs/performance.md) has the figures of the last build. Each section here names its build, or is of the third release, `4f05465`. Times are in ms, and a missed goal is in bold. Unless a section says otherwise, the lab played `scenarios/clearing.toml`.

## The full load

These are single runs of 14 to 30 s on 268 shared virtual machines, whose traffic passes through tunnels on their own cores. Their speeds vary twofold, so compare only runs that took turns. Each member had a voter of 8 cores, six stores of 6 and four relays of 3. *Cores* are those that all servers used, and *stolen* those that all machines lost to other tenants. Other entries have [every run](seventh-at-full-size.md), and [where the time goes](where-time-goes.md).

```sh
tallylab plan scenarios/full-size.toml --dir plan --duration 18s --set setup=11s --set cluster.relays=28 \
    --store-hosts 42 --relay-hosts 28 --producer-hosts 20 --watch-host --hosts ...   # then role and judge
```

| At 400,000/s | Goal | p50 | p99 | Cores | Stolen |
|---|---|---|---|---|---|
| Nobody lies, with `518f7c22` and then its new choice of sources | 40 | 45, 52 | **79, 104** | 53, 50 | 66, 60 |
| The sixth release, `00f8e015`, in turn | | 58 | 102 | 61 | 74 |
| Two members lie, with the same two builds | 100 | 56, 42 | **325**, 67 | 55, 52 | 65, 53 |
| The sixth release, in turn | | 39 | 87 | 64 | 46 |
| Two lie, with `ea8e8272` on crowded hosts | 100 | 63 | **159** | 60 | 102 |
| The sixth release, in turn | | 101 | 333 | 70 | 114 |
| Two lie, with `3c1b114e` on more crowded hosts | 100 | 60 | **369** | 58 | 127 |
| With `518f7c22`, 2,700 workers join 300 within 3 s | 100 | 127 | **635**, and about 200 afterwards | 63 | 60 |
| With that build, 20,000 producers | 100 | 134 | **374** | 78 | 57 |
| With that build, four sites, and the leader's falls silent | 300 | 207 | 166 before, **1,800** at first, and then **340** | 44 | 48 |

No promise broke, no send was refused and no healthy worker lost a lane. In the runs with 325 and 369, the leader changed twice in the first seconds.

The first wall for more workers or producers is the voter's loop of execution, which was 77 and 88% busy on crowded hosts. For a higher rate it is the stores' machines. An earlier build carried 2,000,000 events of 512 B a second with 16 stores each, at a p99 of **294**.

## Backlogs

These ran at 400,000 events/s on the same shape. Times are from the end of the upset until delays were usual again.

| Scenario | Upset | Goal | Result |
|---|---|---|---|
| `late.toml` | The only group starts 15 s late | 10 s | 8 s, while acknowledgements' p99 was 127 |
| `brief-day.toml` | An outage of 5 s, beside two liars and their workers | 10 s | **18, 15 and 19 s,** with no lane lost |
| `worst.toml`, with `3c1b114e` and 125 cores stolen | A rush, an outage of 5 s, and every server killed | 20 s | **Never** |

On that worst day no event was lost, and the group stayed within six seconds of the appends. But the machines had no capacity to spare, so the busiest member's sends waited up to two minutes, and 5% were still unsent at the end. Healthy workers lost six lanes. The last run across four sites, with `e6c0a3ea`, collapsed.

## Beside the sixth release

Build `93d6fc34` and the sixth release, `00f8e015`, ran in turn on one AMD EPYC virtual machine of 32 cores, three times each. The host stole up to one core.

```sh
go run ./cmd/tallylab run scenarios/clearing.toml --rate 100000 --duration 10s --json \
    --set setup=7s --set drain=2s --set settings.retention_bytes=512MiB
# with stores, add --set cluster.stores=2 --set cluster.relays=7 --set load.producers=21 --set groups.0.workers=30
```

| Events/s | Build | p50 | p99 | µs an event, of all processes |
|---|---|---|---|---|
| 40,000, with stores | This | 24, 25, 24 | 36, 37, 35 | 275, 276, 259 |
| | The sixth release | 25, 25, 25 | 38, 38, 39 | 395, 376, 391 |
| 100,000 | This | 49, 48, 47 | 73, 73, 71 | 163, 162, 157 |
| | The sixth release | 54, 53, 61 | 93, 91, 124 | 202, 196, 194 |
| 100,000, in `two-topics.toml` | `ea4da2c6` | 58, 53, 53 | 97, 81, 81 | 189, 181, 174 |

The goal of half the processor time is missed, and so is that of 400,000/s on one machine.

## Sites and slow machines

Builds between `0247deb` and `b72bcbf` played [these scenarios](../../docs/lab.md#sites-and-slow-machines) on such a machine, three times each. Every promise held, and no healthy worker lost a lane.

| `tallylab run scenarios/` | p50 | p99 |
|---|---|---|
| `four-sites.toml` | 99, 97, 97 | 132, 131, 132 |
| `faults/near-voters-dead.toml --duration 12s` | 134, 136, 134 | 174, 184, 174 |
| `faults/slow-machines.toml --duration 23s` | 26, 27, 28 | 42, 42, 45 |
| `participants.toml --duration 9s --set setup=16s`, with 1,000 and no kills | | 148, 91, 81 |
| The same with `--set load.participants=false` | | 129, 80, 83 |

The figures for slow machines start 5 s after the fault. Its first three seconds have a p99 of 0.5 to 0.9 s.

In `faults/site-lost.toml` with a silence of 6 s, acknowledgements paused for 413, 417 and 347 ms, and the site's lanes for up to 1.9 s. In `three-passes.toml`, each pass added 119, **123** and 114 ms to the p99, against a goal of 120.

## Compression

Build `0247deb` played `width/payments.toml --duration 15s` in turn, with and without `--set load.dictionary=true`. The host stole three cores in the first plain run.

| Payments | p99 | Bytes between members for each of payload | µs an event, of all processes |
|---|---|---|---|
| Plain | 68, 45, 47 | 10.8 | 458, 412, 421 |
| Compressed | 43, 44, 45 | 2.5 | 408, 406, 427 |

## The Kafka gateway

The gateway should add under 10 ms at p99 at 100,000 events/s. Build `2610d21` adds 7 to **11** to the Go client's quiet runs, on 3.8 cores. Four producers and eight consumers ran on the same machine, three times in turn. The host stole up to three cores in the first turn.

```sh
go run ./cmd/tallylab run scenarios/kafka.toml --rate 100000 --duration 10s \
    --set setup=4s --set warm_up=3s --set drain=1s --set settings.retention_bytes=512MiB
# for the Go client, add --set cluster.gateway=false
```

| Client | p50 | p99 |
|---|---|---|
| The Go client | 29, 23, 22 | 60, 35, 35 |
| franz-go, through the gateway | 29, 27, 26 | 46, 45, 42 |

## Beside CometBFT

The goal is over twice any BFT peer's throughput. With the full scenario, the third release held 4.7 times the most that CometBFT 0.40.1 carried. Both had seven members, encrypted links, sync and events of 1 KB, and ran in turn on one AMD EPYC machine of 32 cores. Each row gives three runs.

```sh
go -C peers/cometbft run . -rate 30000 -duration 12s
go run ./cmd/tallylab run scenarios/clearing.toml --rate 160000 --duration 12s --set drain=3s --set settings.retention_bytes=512MiB
# for few clients, add --set setup=4s --set load.producers=7 --set 'load.shares=[]' --set groups.0.workers=16 \
#     --set groups.0.joins_per_minute=0 --set groups.0.departures_per_minute=0
```

| Log | Offered a second | Carried, in thousands | p50 | p99 |
|---|---|---|---|---|
| CometBFT | 20,000 | 20, 22, 21 | 647, 133, 147 | 1,387, 1,032, 566 |
| CometBFT | 30,000 | 26, 32, 30 | 2,886, 778, 1,256 | Fell behind, 1,710, 2,025 |
| CometBFT | 60,000 | 32, 33, 34 | Fell behind | Fell behind |
| Tallylog | 160,000 | 161, 161, 160 | 169, 118, 116 | 686, 297, 266 |
| Tallylog, few clients | 200,000 | 201, 200, 200 | 61, 37, 54 | 102, 91, 114 |

CometBFT was [tuned](measurement.md#a-fair-cometbft), and had the easier job. It had no consumers, groups or lanes, and its requests of 64 events were signed beforehand and reached the proposer through memory. An event counted once three validators had it. Its validators shared one process, and left most cores idle.

## Beside the fourth release

Build `c4d6bea` and the fourth release, `d94c1eb`, ran in turn on one AMD EPYC virtual machine of 32 cores, three times each. The rows at 200,000 events/s are from build `1b7eb90`, in runs of 15 s after 5 s of setup, and the host stole up to two cores in its second run. Servers' cores and clients' µs an event are medians.

```sh
go run ./cmd/tallylab run scenarios/clearing.toml --rate 100000 --duration 10s --json \
    --set setup=7s --set drain=2s --set settings.retention_bytes=512MiB
# with stores, add --set cluster.stores=2 --set cluster.relays=7 --set load.producers=21 --set groups.0.workers=30
```

| Events/s | Build | p50 | p99 | Servers | Clients |
|---|---|---|---|---|---|
| 40,000, with stores | This | 25, 24, 25 | 39, 38, 37 | 11.4 | 98 |
| | The fourth | 36, 37, 34 | 59, 60, 55 | 20.1 | 122 |
| 100,000 | This | 55, 53, 53 | 102, 97, 104 | 10.7 | 94 |
| | The fourth | 99, 91, 84 | 358, 154, 131 | 14.6 | 106 |
| 200,000 | This | 96, 131, 106 | 215, 727, 307 | 14.5 | 53 |
| | The fourth | 192, 161, 197 | 1,106, 379, 538 | 17.6 | 51 |

## One machine

One machine of 32 cores, with 21 servers and 510 clients, is short of processors, and [any quicker pace is slower](one-machine.md). A first run on a new virtual machine is slower still, since its memory is slow to touch for the first time.

The machine carries about 250,000 events/s at most. To offer it 450,000 for 20 s, use `--rate 30000 --duration 60s --set overload=true --set 'load.bursts=[{at="4s",for="20s",factor=15}]'`. The peak is a run's best five seconds, and the first run was on a new machine.

| Figure | Goal | Three runs |
|---|---|---|
| Share of the peak, after the burst's first second | 90% | **80**, 92, 92 |
| The slowest second while the backlog drained, in events | | 93,000, 174,000, 105,000 |
| Lanes lost | 0 | 0, 0, 0 |
| Seconds from the backlog's end until p99 was under 160 | 3 | 2, 2, 1 |

## The command line

These are seconds from start to exit, in one run on the same machine, with seven brokers in one process and 512 lanes.

```sh
go test ./cmd/tallylog -run '^$' -bench Pipes -benchtime 1x
```

| Input | `produce` | The Go client | `consume` | With `--json` | With `--group` | The Go client |
|---|---|---|---|---|---|---|
| One line of 100 B | 0.07 | 0.04 | 0.05 | 0.06 | 0.18 | 0.01 |
| 1,000,000 lines of 100 B | 1.7 | 1.9 | 1.2 | 2.8 | 1.5 | 1.1 |
| 200,000 lines of 1 KB | 1.4 | 1.6 | 1.6 | 1.7 | 1.2 | 1.6 |

## Private topics

A private topic should cost under 10% of throughput and 2 ms at p99. With two readers and events of 1 KB, it costs 9% and **3 ms**. Expect more with smaller events or more readers, since [each event grows](../../docs/private-topics.md#cost).

These are the medians and ranges of five runs of each, in turn, with 14 servers and 49 clients on one AMD EPYC machine of 32 cores.

```sh
go run ./cmd/tallylab run scenarios/private.toml --set cluster.open=false   # or true
# for the peak, add --rate 600000 --set overload=true
```

| Figure | Open | Private |
|---|---|---|
| Events handled a second, at the peak | 282,000 (258,000 to 298,000) | 256,000 (234,000 to 261,000) |
| p50 at 50,000 events/s | 21.8 (21.4 to 25.9) | 23.0 (22.4 to 24.0) |
| p99 at 50,000 events/s | 34.6 (32.3 to 68.5) | **37.8** (35.8 to 38.7) |

## Faults, in simulated time

These figures are of build `955199f`. They leave out the cost of processors, and are the same on any machine. Each is the longest time for which seven brokers decided no request. The goal on one site is 500 ms.

```sh
go test ./internal/broker/voter/order -v -parallel 1 -run 'FailedLeader|Resignation|FrozenLeader'
```

| Fault | ms |
|---|---|
| The leader stops in good order | 11 |
| The leader is killed | 34 |
| The leader and the next in turn are killed | 82 |
| The leader freezes | 157 |
| The leader and the next in turn freeze | 207 |
| The leader's disk is stuck | 228 |
| The leader hears nobody | 229 |
| The leader freezes, across sites | 386 |

## Overload, in simulated time

These cases run on modelled links and cores, so they show behaviour under pressure and predict no real rate. Each row gives three seeds, but the day gives one. The last three rows have seven brokers with stores and two liars, and the others four. The peak is measured in short steps, which understates it, so a share can pass 100%.

```sh
go test ./internal/lab/sim -run '^$' -bench Overload -benchtime 3x -v
```

| Case | Figure | Goal | Result |
|---|---|---|---|
| Twice what the links can carry | Share of the peak rate | 90% | 104, 97, 99 |
| The same | Lanes lost | 0 | 0, 0, 0 |
| Twice what the cores can carry | Share of the peak rate | 90% | 116, 118, 115 |
| A group far behind | Longest stall | 2 s | **3.1, 2.8, 3.0** |
| Many clients on two cores | p99 | 250 ms | **1,040, 1,037, 1,042** |
| An outage | Time until normal | 5 s | 3.5, **5.9**, 4.0 |
| `everything.toml`'s day, at a quarter of the links' capacity | Seconds to contain hostile workers, and to be normal after a partition and a power loss | 15, 10, 10 | 12.3, 5, 7 |
| The same | Seconds to the first acknowledgement after each outage; lanes lost | 2, 2; 0 | 0.1, 0.6; 0 |
| A power loss at half of their capacity | Seconds until normal; lanes lost | 10; 0 | **20, 21, 17**; 0, 0, 0 |

That power loss is on links of 16 MiB/s. On links of 4 MiB/s, with the same share of load, the group was still falling behind after 22 s.
