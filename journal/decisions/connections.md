# Connections

Connections are bounded by member and channel, and each end listens for signs of life. The kernel's probes alone were the first choice, and failed twice.

## Connections: buffers under TLS, dead peers, and bounds by member

### The problem

A broker takes in 410 MB/s, sends thousands of deliveries a second that are each made of many small slices, and holds
thousands of connections, most of them idle. Go's TLS makes one system call for each 16 KB record, and one record for
each `Write`.

### Buffers

**Partly replaced:** small frames now need [no writer of their own](wake-ups.md).

`Send` only queues slices. A writer goroutine exists while there is something to write. It packs small slices into full
records, and gathers up to 256 KB of records into one system call. Reading borrows a 256 KB buffer only after a read
has filled TLS's own. All three buffers come from pools.

A fixed pair of buffers for each connection was rejected on paper: 512 KB times 5,000. An idle end now measures 16 KB,
heap and stack together (`BenchmarkIdleConnections`, 1,000 connections).

Gathering costs one more copy each way, so it was measured against a build with the two socket buffers switched off.
The figures are CPU seconds for both ends, over loopback, three runs each, on an EPYC at a load average of 80.

| Frames | With the buffers | Without |
|---|---|---|
| 8,000 of 256 KB | 6.0, 6.4, 6.4 | 6.3, 6.4, 6.8 |
| 50,000 of 32 slices of 1 KB | 6.0, 6.0, 6.5 | 6.5, 7.0, 7.2 |

I expected far more. For bundles the gain is inside the noise, since the copy eats what the system calls save. For
deliveries it is about a tenth. They stay because packets cost more between VMs than on loopback, but that was not
measured here.

### Dead peers

**Partly replaced** by [signs of life](#signs-of-life-after-all). The kernel's probes stay only for a peer of the second release.

Left alone, TCP retries ever more slowly, so after a long partition a connection can stay dead for as long again. Pings
on every connection were rejected on paper for their cost. The kernel is told instead to give up after 3 s, and to probe
idle connections each second. Agreement and heartbeats have faster checks of their own, which also see a frozen process.

The price: Linux applies that limit to a peer whose window stays shut, so a connection that is held back for 3 s with
full buffers is closed. Rather than fight it, this became the stated rule, and the simulated network follows it.

### Bounds

A bound for each connection bounds nothing when a member may open 8,192. So frames being read, steps waiting for a loop
and unwritten bytes are counted by member and channel. One weighted semaphore covers the first two: each frame costs its
size plus 1/256 of the budget.

Before a handshake ends there is no member to charge, so those limits go by address. When too many are under way the
oldest of the busiest host is dropped. Refusing the newest would let callers that never finish keep everyone out.

### Refusals

In TLS 1.3 a client's handshake ends before the server has judged its certificate, and an alert carries no words. So the
server's first frame is a verdict. It costs half a round trip, and "certificate outbox of member bank-1 is revoked" reaches
the user. At first a revoked client still waited out its whole deadline before saying so. It now fails once 2f+1 brokers
refuse it. f+1 would not do: two liars and one broker that has not yet seen a new CA could stop an honest worker.

### Who dials whom

Only the later of two brokers dialled, which needs no rule for two connections that cross. Seed 522356 at `9957175` showed the price, once in about 77,000 seeds. Of four brokers one
was dead, and the rest decided to move broker 2, acted on it, and lost power before the block was synced. Broker 2 came back at its new address. Broker 3 dialled the old one for ever,
and could not decide the block again without broker 2. My first guess, that broker 2 had taken up an address too early, was half right: the change was final, and only its record was lost.

| Option | Verdict |
|---|---|
| Act on a move only once it is synced | One broker's sync says nothing of the dialler's |
| Dial a locked proposal's address too | It mends this seed, but not a broker that was down for the whole vote |
| Both always dial | Twice the handshakes at every start, and links that replace each other |
| **The earlier one dials after a second with no link** | Chosen. Both ends prefer the later one's connection, so crossing dials settle at once |

A broker of the last release hangs up on such a dial, which costs a handshake a second while the link is down anyway. As a side effect, a broker whose outgoing dials are all dropped
now votes. It still cannot pull bundles, so it falls behind if it misses one, and `status` then says so.

### Signs of life after all

The kernel's probes end at a proxy. Behind one that kept connections open and passed nothing, only agreement noticed, and other callers hung while `status` was clean. The probes had a
second fault: Linux lets `TCP_USER_TIMEOUT` override their count, so an idle connection died of one lost probe.

| Option | Verdict, on paper |
|---|---|
| A heartbeat in each channel's own messages | A dozen copies of one rule, and old builds would refuse some |
| Ping and pong | A server that holds a caller back does not read the ping, and a ping waits behind large frames on a slow link |
| An empty frame | It reaches handlers, and means something to the feed |
| Shorter idle time before the kernel's probes | It mends only the lost probe, and 5,000 idle workers would probe each voter every second |
| **Count any bytes, and send a sign only where there are none** | Chosen. An end that is not reading counts as hearing, so it goes on sending signs |

Over 300 simulated seconds a connection that is busy both ways carries no sign, and an idle one at most 24, in place of the kernel's 20 packets. No handler can charge for a sign, so
more than two a second close the connection. A second ALPN name makes the offer, since old servers take the first name and ignore the rest. With such a peer the old probes stay, fault and all.

## Why healthy workers lost 31 lanes

### The problem

In the full-size run of `scenarios/everything.toml`, healthy workers lost 31 lanes and hostile ones were "contained only after
48 s". The first account blamed overload for both. It was written without opening the records, and was wrong for both.

### What the records showed

| Time | What happened |
|---|---|
| 5 s | The hostile workers join. The dripping ones' first lanes are with honest workers again at 13.3 s |
| 27 to 30 s | 2 to 7 of 512 lanes are a second late. At other times until then, up to all of them are |
| 39.6 s | All brokers lose power. They are back at 42 s |
| 42 to 46.5 s | No worker has a lease: one liar answers no heartbeat, and two honest brokers on slow links are still catching up |
| 46 s | 253 workers go on. Some others get nothing, or only what a lagging broker has executed |
| 51.7 and 55.1 s | 16 workers are asked for all their lanes as stalled, and hand them over in good order |

So no worker expired, and the stall rule was right: those lanes had stood for 12 s, and their next owners advanced them at once.
The 48 s was the last moment at which 5% of lanes were late for any reason, which was the power loss.

### Wrong guesses

- **A lagging broker withholds leases** from workers that it has called silent, by a clock that has stopped. But a restarted broker
  accuses nobody for its first seconds, and these workers were stuck from the start.
- **Slow sources.** I gave the simulated host slow links, and ran two liars, two lagging brokers and a power loss in twelve
  combinations. All workers stopped together or none did, and no lane was lost.

### The cause

The last of them went on at 55.1 s, about 15 s after the power loss, and 15 s is Go's default for TCP keep-alive. The transport sets
1 s probes, but only on a `*net.TCPConn`, and the lab wraps its workers' sockets so that it can kill them. So would any user with a
proxy. A worker sends nothing to a source while it has nothing to commit, so it never learnt that the connection was dead.

With a simulated machine that has no probes, a power loss cost a healthy worker both its lanes, as stalled. That is now a test.
The full-size run was not repeated for this entry, so the cause is inferred from the times and that test.

| Option | Outcome |
|---|---|
| Probe any connection that has the TCP methods | Done, and the lab's wrapper has them. It does nothing for a real proxy |
| Close a source that is silent for 3 s | Rejected on paper: a large frame on a slow link would never arrive |
| **Send an empty frame to a source that is silent for 1.5 s** | Done. A restarted machine answers with a reset, and a slow one loses nothing |

### What the first account got right

Stalls really were judged only while most lanes were on time. That did not matter in this run, but it was a hole: see
[stalling workers](lanes.md#while-everyone-is-behind). The lab now counts, under overload or outside faults, only the late
lanes that a hostile worker has held since they were last on time.

A review found that weaker than the check that it replaced: it cannot see harm to lanes that no hostile worker held. Nothing in the records
tells that from a cut link, so the excuse stays for outside faults. It no longer covers overload alone, and the report gives the old figure too.
