# A crowd waits its turn, behind those that are at work

## The problem

The target has 20,000 producers and 3,000 workers. When a thousand workers joined within 3 s, the cluster collapsed, and the collapse fed itself. All figures here are from five cores of a crowded machine, with four members, two stores and a relay for each, and every client. So read them as ratios.

| What | Cost |
|---|---|
| A handshake | 0.6 to 1 ms at each end, with cold caches |
| A worker's start | 3n handshakes, and 1.3 ms to read its profile |
| A producer's start | n+1 handshakes, which were about 30% of clients', voters' and relays' time while 6,000 opened |
| An idle worker | For each member, 2.2 frames a second for heartbeats and 1.3 for statuses |

A thousand joins need 12,000 dials, and the storm made 24,000 to 26,000. Four things made it worse.

1. **Every handshake computed at once.** Go runs goroutines in order of arrival, so a heartbeat's reader waited behind thousands, at servers and in any process with many clients.
2. **A handshake that ran out of time was made again within 250 ms,** and the work on it was lost.
3. **A client that lacked a quorum asked one broker after another for changes of keys,** with a handshake each time, though it was only waiting.
4. **A worker joined as soon as its requests got through.** Its heartbeats' connections were still in line, so it took lanes, fell silent and lost them.

## What was built

- **Handshakes compute by turns,** at both ends, on half the processors. After 4 ms of work for newcomers a turn sleeps for 1 ms. If it wakes late, the machine is busy, and it rests for up to 20 ms more. That needs no state, and sees other processes too.
- **Turns go by rank:** a handshake that has begun, a server, a worker that dials again, any other old caller, and then a newcomer. At first, workers came before handshakes that had begun, and all work led to rests. [A restarted cluster then never recovered](../bugs/brokers/restart-wasted-every-handshake.md). A rank rests on the caller's word, so each is sure of an eighth, and hosts take turns within it. A known host's agreement needs no turn.
- **A server that has not reached a caller in 3 s says that it is busy,** with a plain TLS alert, before it has signed anything. A newcomer then stays away for up to 4 s. An old client takes it for any other failure.
- **A process has at most 32 first dials under way to one address.** The rest wait where no time runs out.
- **A worker joins once at most f of its heartbeats' links are in line,** and a client in line asks for changes of keys only every 30 s.
- **`OpenProducer`'s default 30 s begin once its turn has come.** It waits two minutes for that at most, since a full server may stay full.

These runs played `join-storm.toml` at 500 events/s, by turns. The later ones also have the changes of the next section.

| | Before | After |
|---|---|---|
| Lanes lost by healthy workers | 86, 147, 189 | 0, 0, 0 |
| The longest stall of a lane that stayed, s | 8.7, 10.3, 7.9 | 1.04, 0.99, 1.17 |
| p99, ms | 13,107, 17,695, 14,909 | 512, 507, 748 |
| All had joined after, s | 20 to 27 | 20 to 24 |
| Dials | 23,914, 26,294, 25,573 | 11,428, 11,524, 11,573 |
| Handoffs | 890, 985, 1,012 | 758, 759, 765 |

So the goal that no lane waits a second is missed by a little. Those cores were nine tenths busy, and had seconds with a p99 of 500 ms before the storm. At 2,000 events/s they could not carry so many workers at all. The old build then lost 189 lanes and never caught up. The new one lost none, had a p99 of 1.4 s, and slowed to about ten joins a second. I did not time the six changes apart.

When 6,000 producers opened within 2 s, the old build lost 1,017 lanes and refused producers. Without the last change, the new one lost no lane, but refused those that had waited 30 s. With it, all opened within 38 s and every event was acknowledged. Each is one run.

## Lanes move about once

Once joins were spread over 20 s, each newcomer took an even share, and gave most of it to those behind. One run made 1,320 handoffs of 512 lanes. Under the eighth rules, 16 joins in 2 s are a storm, in which a newcomer takes only one lane from others. It gets the rest when the storm ends, or after 10 s, since a hostile member can keep one going.

| In the group's model, 512 lanes and 14 workers | 100 join in 1 s | 600 in 6 s |
|---|---|---|
| Before | 744 moves | 1,326 |
| After | 552 | 688 |

Late lanes and those without an owner move at once. My first version also held lanes back when all workers were new, and with a member that was above its ceiling. An existing test failed for each.

A worker that joins a group with nine workers for every eight lanes is told that it is a standby, and dials its sources only with its first lane. That costs such a takeover three round trips. It saves n connections and 1.3n frames a second for each, which is 17,000 and 23,000 for 3,000 workers on 512 lanes, by arithmetic.

## Many groups

| Groups of four workers, at 100 events/s | 1 | 10 | 50 |
|---|---|---|---|
| ms of all processes for an event | 21 | 30 | 43 to 46 |
| Of that, clients | 1.5 | 5.2 | 15 to 17 |
| p99, ms | 21 | 38 | 374, 789, 533 |

I found no cost that grows faster than the groups. But fifty filled the cores, so blocks were fewer and the last column is capped. At 1,000 events/s they fell behind, with their one process of clients short of processors.

That run's voters spent 24% of their time reviewing groups, all in the same block, and 8% on snapshots for [early execution](early-execution.md). Eight groups or more are now reviewed in different blocks, and a snapshot serves longer the more lanes it has. Without those two changes the p99 was 471, 1,004 and 579 ms, and execution took a mean of 5.7, 8.9 and 4.5 ms against 3.9, 6.2 and 5.7. That is within the noise. What is left is for each lane and worker: commits' signatures, and a store's surveys of its subscriptions, which took 22% of its time.

## Not built

| Option | Why not |
|---|---|
| Resuming TLS sessions | Both ends together took 0.86 to 0.98 ms against 1.01 to 1.11, since the key exchange stays. Only a third of a new worker's connections could resume |
| P-256 beside ML-KEM | 0.95 to 1.09 ms |
| X25519 alone | 0.79 to 0.83 ms, but what is recorded today could be read by a quantum computer |
| Requests and heartbeats on one connection | On paper, it saves a third of a worker's handshakes. But a member that is in debt has its requests' connections held, and would lose its sessions |
| Threads of low priority for handshakes | On paper, a starved thread keeps one of Go's processors, and holds up every collection |
| Fewer heartbeats | With 1,000 workers, answering them and looking for silence took about 5% of a voter's time, besides their system calls, at 2,000 events/s. A longer period would slow every takeover |

The first seconds of a load with thousands of producers were not worked on.

## Tests

`TestACrowdWaitsItsTurnAndNoHandshakeIsWasted` and `TestAWorkerThatDialsAgainGoesBeforeACrowdOfNewcomers` use real TLS. The simulator's servers now also take handshakes by turns and say that they are busy, but know no ranks.
