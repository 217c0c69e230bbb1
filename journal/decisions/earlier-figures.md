# Figures of earlier builds

These have not been measured again. Each section names its build, or is of the third release, `4f05465`. Times are in ms, and a missed goal is in bold.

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
