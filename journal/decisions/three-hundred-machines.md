# The whole case on 300 machines

Latencies here are p50 / p99 in ms, from due time to verified delivery. The machines are shared virtual ones, whose speed differs by up to twice between one cluster and the next. So only runs in one table can be compared.

## The problem: one machine for each member falls to a quarter

With 300 workers on ten machines, the same brokers and relays carried 400,000 events/s, also with one dead and one lying broker. Minutes later,
`everything.toml` put each worker on a machine of its own, and added a second liar and hostile workers. It was seconds late from the first second, ten before any injected fault.

| Run | Delivered a second | Blocks a second | Into a broker, MB/s | Lanes lost by healthy workers |
|---|---|---|---|---|
| Before `58ea8a2`, on slower links | 146,000 | | | 31 |
| `cf9e924`, with one honest broker not started, by my mistake | 107,000 | 4 | 159 to 174 | 3 |
| `cf9e924` | 102,000 | 3 | 197 to 237 | 129 |

The second run had three faulty brokers, one more than is allowed for. The checker called three of its moves needless. Each went to a worker that had joined about 23 s
before, where it allows 15, with a power loss in between. So I take them for slow handoffs. The third run broke no check.

| Measured on the same machines | Result |
|---|---|
| The probe's appends alone, with all 336 machines up | 406,000/s at 5 / 10 ms |
| The probe, also feeding 300 machines | It falls behind. Five brokers took in 405 to 418 MB/s, and two 335 and 366; p99 about 400 ms |
| Our brokers' processors | 1.1 to 1.7 cores of 8 |
| Their tunnel's busiest process | 70 to 79% of a core at about 200 MB/s in. With ten workers' machines it took 62 to 88% for 436 |

So many peers make each byte dearer in the tunnel, and the links were overloaded from the start. But an overload alone should level off, and on ten workers' machines
it does: offered 1,000,000/s, the cluster delivered 448,000.

My guesses then, none of them tested:

- Every worker talks to all seven brokers, and under delay adds spares and resends. With a tunnel for each peer that may cost far more than its bytes.
- Votes wait in the same queues, so blocks fell to 3 a second. The bytes in flight are bounded, and so slow blocks bound the rate.
- Two liars leave five sources, of which two fell behind and served almost nobody.

I had blamed the earlier run on its slow links, and did not repeat it until the end.

A later run with no fault and no liar delivered 163,000 events/s to workers on 200 machines. So the liars were not the cause. One link for each member had to take in every byte and talk to every worker, and votes waited in its queues.

## The choice: take the bytes off the voter's link

No tuning can fit 436 MB/s into a link that carries 335, so each member now has [a voter and stores](stores.md). The first runs with six stores, on 78 machines, held 400,000 events/s at once. Their median was 33 ms, and their p99 between 83 and 133. All further work was on the tail.

### Wrong guesses about the tail

My first guess was partly right: one relay of 2 cores was 91% busy. Relays got 4 cores, and the p99 was still 104. I then blamed, in turn, streams that moved between stores, the budget of signatures, and pauses of whole processes. None of them was the cause. I also blamed BBR on our own sockets, but Reno there gave 29.8 / 62.7, against 28.8 / 48.0 without it. That is commit `af4671e`, since reverted.

The cause was below us. Every packet between these machines passes through a tunnel that uses BBR, which probes its round trip every 10 s. Each link then carries about 5 MB/s for 200 ms. With thousands of links, some are always in that state. We left the tunnel as it was, since a customer's network will have its own stalls, and made no single link able to hold an event up:

- A store that lacks a bundle [pulls it from another member's store](stores.md#pulling-between-stores).
- Events are [pushed to a worker's home](feeding-from-a-home.md) before they are ordered.
- A worker [keeps a fourth source](choosing-sources.md) while any is late.

### Options, measured

These are runs of about 24 s on 87 machines, where the workers shared ten.

| Cluster | Build | p50 / p99 |
|---|---|---|
| Quick machines | Pulls, pushes and the fourth source | 28.8 / 48.0 |
| | The same with no standing fourth; 3,529 spares were added | 28.8 / 49.9 |
| | Two liars | 31.0 / 78.7 |
| | Two voters killed | 35.8 / 269 |
| Slow machines | As above | 42.2 / 97.3 |
| | Workers start with the fourth, and 80,000 batches a second | 41.6 / 68.5 |
| | `GOGC=300`, and bundles every 2 ms | 49.9 / 238 |

I expected less collecting to shorten the tail. It made it far worse, because these machines are slow to touch fresh memory, and a member's peak went from 5.5 to 12.8 GB.

### On 376 machines

Each worker had a machine of one core. The first cluster ran `8cffc05`.

| Run | p50 / p99 | Worst lane | Longest stall | Handoff p99 |
|---|---|---|---|---|
| 30 s, on machines that had just started | 33.9 / 65.9 | | | |
| Healthy, 3 minutes | 34.6 / 52.5 | 55 | 114 | 87 |
| Two liars, 3 minutes | 40.3 / 65.3 | 71 | 255 | 594 |
| Two voters killed, 60 s | 43.5 / 78.1 | | 194 | 129 |

The slow handoffs were [new owners that started on liars](choosing-sources.md#handoffs). The second cluster compared builds, in runs of 20 to 26 s:

| Build | p50 / p99 | Mean wait for a block; agreement |
|---|---|---|
| `648b2b5`, with 120,000 batches a second | 41.6 / 60.2 | 11.7; 6.7 |
| The same with 60,000 | 42.9 / 69.1 | 12.9; 6.7 |
| `8cffc05` again | 47.4 / 207 | 13.6; 6.5 |

The median was 7 ms worse than on the first cluster, and I feared a regression. But the older build's agreement was just as slow here, so the machines were slower, and the newer build has the shorter tail. Its long runs are [below](#figures-of-the-third-release).

## What is left

The three healthy runs had a p99 of 58.2, 58.9 and 47.4, on one build and one cluster. What changed between them was the time of a height: 105, 107 and 129 blocks a second. The tail is now close to the median, so the next gain must come from the median, and waiting for a block and agreement are 15 to 18 ms of it.

A height takes the leader 9.6 ms, though the pace would allow 4. [Two heights in flight](agreement.md#two-heights-in-flight-across-sites-only) are used only across sites, because overlapping cost 8% in a model whose processors were overloaded. These voters have processors to spare. [Drafts shorten a height](agreement.md#shortening-a-height-on-one-site) by about 2 ms in a model. They have not run on separate machines: two attempts to start a cluster, of 79 and 34 machines, got none.

With two liars, workers added 52,000 spares in 3 minutes, against about 500 when healthy, and lanes stalled for up to 425 ms. [The trace](choosing-sources.md#beside-two-liars-on-376-machines) found spares that were dropped as soon as they had got going.

## Figures of the first release, for comparison

These had one machine of 8 cores for each member, picked as the faster 7 of 12 or 14, and the workers shared ten machines.

| Case | Result |
|---|---|
| 400,000/s, three runs of 3 minutes at `cf9e924` | 58 / 120, 68 / 584, 51 / 95 |
| The same with one dead and one lying broker | 74 / 1,055, 70 / 155, 61 / 164 |
| 20 minutes | 53 / 101 |
| 50,000; 100,000; 200,000; 300,000 events/s | 33 / 51; 36 / 56; 44 / 71; 63 / 106 |
| 480,000; 520,000; 1,000,000 offered | 142 / 369; fell behind; 448,000 delivered |
| Events of 100 B at 400,000/s; 3 KB at 135,000; 100 KB at 4,000 | 34 / 61; 56 / 95; 37 / 79 |
| 5,000 producers; 3,000 workers on 4,096 lanes | 169 / 553; fell behind at 364,000/s |
| A group 2.1 million events behind | Caught up in 16.2 s, with acknowledgements' p99 at 476 |
| Four sites at 50,000; 200,000; 300,000 events/s | 163 / 213; 213 / 305; 259 / 481 |
| The first working version, `853549b`, at 200,000; 400,000 | 63 / 105; fell behind |

## Figures of the third release

### Every worker on its own machine

These runs used 376 shared AMD EPYC virtual machines, whose speed changed between runs. Each of the seven members had a voter of 8 cores, six stores of 4 and two relays of 4. Producers shared ten machines of 4 cores, and each worker had one core. The lab corrects their clocks to within about 2 ms. The build was `ab363bc`. The third release's later changes to agreement, flow and delivery were [compared with it only on one machine](measurement.md#the-third-release-with-stores).

```sh
tallylab plan scenarios/clearing.toml --dir plan --set cluster.stores=6 --set setup=16s --set drain=4s \
    --store-hosts 42 --relay-hosts 14 --producer-hosts 10 --watch-host --hosts ...   # then role and judge
```

For the liars, plan `scenarios/liars/two-liars.toml`. For the dead voters, add `--duration 60s --set 'faults=[{at="6s",do="kill",targets=["broker-5","broker-6"]}]'`. In every run, all events were delivered, every promise held, and no healthy worker lost a lane.

| Run | p50 | p99 | Acknowledgements' p99 | Worst lane's p99 | Longest stall | Handoffs' p99 | Longest takeover |
|---|---|---|---|---|---|---|---|
| *Goal* | | *50, or 100 with faults* | *65 when healthy* | *100* | *100* | *100* | *1,000* |
| Healthy, 3 minutes | 39.7 | **58.2** | **67.2** | 60 | 76 | 91 | 501 |
| Healthy, 3 minutes | 39.0 | **58.9** | **70.4** | 61 | 59 | 83 | 483 |
| Healthy, 3 minutes | 33.9 | 47.4 | 54.4 | 49 | **101** | 79 | 487 |
| Two liars, 3 minutes | 42.2 | 74.9 | 69.1 | 91 | **261** | **118** | 497 |
| Two liars, 3 minutes | 41.6 | 84.5 | 71.0 | **114** | **425** | **150** | 549 |
| Two dead voters, 1 minute | 41.0 | 73.0 | 84.5 | 77 | **152** | **106** | 488 |

#### Where the time goes

These are the means of [the stages](../../docs/monitoring.md#where-the-time-goes) in the first run. Ordering is the largest part, because a height takes the leader 9.6 ms and an event waits for the height before its own. A voter used 2.3 to 2.8 cores, a store at most 1.4, and a relay about 1.

| Stage | ms |
|---|---|
| Waiting in the producer and the relay | 4.9 |
| Checking and syncing at a store | 2.5 |
| Waiting for a block | 11.5 |
| Agreement | 6.4 |
| Execution, and waiting for payloads | 2.8 |
| Gathering, delivery, and the slowest of three copies | 3.7 |
| The rest, which is mostly network hops | 8.8 |

### Other rates and shapes

Each row is one run of 15 to 66 s on such machines, except that workers shared theirs. The clusters' speeds differ by up to twice. They came before the third release's changes against these misses, which were measured only in simulation. The last column gives the scenario under `scenarios/`, or the flags, to use in the command above. The rows with ten or more stores also had `--set cluster.relays=56`.

| Shape | Goal | Result | Scenario or flags |
|---|---|---|---|
| 1,000,000 events/s, 16 stores | p99 100 | p50 60, p99 99.8 | `--rate 1e6 --set cluster.stores=16` |
| The same with 10 stores | | **Fell behind** at 750,000/s, and workers lost 18 lanes | `--rate 1e6 --set cluster.stores=10` |
| 1,500,000 events/s, 16 stores | | p50 197, p99 1,823 | `--rate 1.5e6 --set cluster.stores=16` |
| 2,000,000 events/s, 16 stores | Holds | **Fell behind** at 1,120,000/s | `--rate 2e6 --set cluster.stores=16` |
| A burst of 1,400,000 events/s | No lane is lost | 750,000/s were carried, and workers **lost 11 lanes** | `--set overload=true --set 'load.bursts=[{at="5s",for="12s",factor=3.5}]'` |
| 5,000 producers, short of processors | p99 100 | p50 86, p99 **241** | `width/many-producers.toml` |
| 3,000 workers on 4,096 lanes | p99 100 | p50 108, p99 **223** | `width/many-workers.toml` |
| A group 2.3 million events behind | Catches up in 5 s | **15.1 s** | `width/lagging-group.toml` |
| Four sites, 20 to 65 ms apart | p50 130, p99 200 | p50 **142**, p99 172 | None; delay the links yourself |
| One store is killed, and one frozen | Stalls under 500 | 48 | `faults/store-at-full-load.toml` |
| The leader loses power, beside two liars | Normal within 3 s | 2 s | `outside-faults.toml` |
| All servers lose power for 4 s, beside two liars | | No event was lost, but **deliveries stayed 6 to 14 s late** and workers **lost 103 lanes** | `outside-faults.toml` |

The run with 10 stores and the burst each lack one host's record, so their promises could not be judged.
