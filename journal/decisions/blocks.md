# What a block holds, and what executing it costs

Payloads travel beside agreement, so a block holds only reports and requests, and every broker derives the rest. Each report lists all that its broker has pending, and each member has a share of the requests. Execution is the one serial stage, and hashes lanes on several cores.

## Payloads travel beside agreement, through relays

### The problem

400,000 events of 1 KB a second is 410 MB/s into each of seven brokers. Systems that order payloads through a leader
were measured on one 32-core machine at 17,000 (BFT-SMaRt), 42,500 (SmartBFT) and 47,000 to 58,000 (Fabric-X) events/s.

### Options, from a probe that does only TLS, one hash an event and a synced write

| Who sends the seven copies | Events/s | Time until five have synced |
|---|---|---|
| The 7 brokers | 200,000 | p99 under 8 ms |
| The 7 brokers, 3 runs | 402,000 | three fall behind: p99 0.3 s to over 1 s |
| 14 relays of 2 cores, 3 runs | 406,000 | p99 4 to 7 ms on most, 42 ms on the worst |
| 14 relays | 602,000 | p99 5 to 45 ms, 88 ms on the worst |
| 14 relays | 805,000 | all fall behind |

A machine sends 200 to 700 MB/s, and a broker must also feed workers. So relays fan out, and brokers only take in.

| What is signed | Cost at 400,000 events/s |
|---|---|
| Each event | 11 to 52 µs a check: 4 to 20 cores of each broker |
| Each lane's batch | A lane gets under one event a millisecond, so nearly the same |
| A batch that spans lanes (chosen) | 40,000 checks a second for 210 producers at 5 ms, and one SHA-256 an event (0.6 to 0.9 µs; BLAKE3 took 1.3) |

| How bundles are written | 2 MB writes with sync |
|---|---|
| Buffered | 300 to 380 MB/s: too slow |
| Direct (chosen) | 1,600 to 1,940 MB/s |

### Simpler designs that broke on paper

- *Bundles authenticated only by their connection.* A liar reports a forgery under an honest relay's next number, brokers
  pull it, and the one hash that each may report for that number is spent. So the relay signs each bundle.
- *Unordered bundles dropped by retention.* A liar holds back its report until honest brokers have dropped a bundle, then has
  it ordered, and execution waits for ever. So a bundle stays until its number is taken or its stream closes.
- *A refused batch's sequence used again.* The relay submits the old batch after all, and the new one gets its success. So a
  refusal ends the session, and a result names the batch's hash.
- *A broker pulls an ordered bundle at once.* The two slowest brokers nearly always have it in transit from the relay, and
  would fetch everything twice just when they are short of network. They wait 10 ms if the relay is connected and has not
  passed that number.

## A report lists all that is pending, and a block is only reports

### The problem

The first design had each report list the bundles that were newly synced. Working through it showed three costs: a broker
must send everything again after each reconnect and leader change; the leader must keep, and bound, a history of every
broker's reports; and a block must carry both a list of bundles and whichever reports happen to cover them, which followers
must match up.

### Options (on paper)

1. **Incremental reports.** Smallest messages, with the costs above.
2. **Hash-chained bundles, reporting only each stream's tip.** Smallest of all, but five brokers rarely have the same tip, so
   a block needs the links between tips as well.
3. **Each report lists every synced, unordered bundle.** A pool keeps one report a broker. Nothing is ever resent. A block lists
   no bundles: every broker derives them from its reports, so a leader has nothing to get wrong but leaving reports out. Chosen.

At 7,000 bundles a second, each pending about 10 ms, a report holds about 70 hashes: 2 KB. Over long distances it would grow
with the delay, so relays space their bundles further apart as more are outstanding.

### A flaw found on the way

With one report a broker, a liar can tell the followers that it holds a bundle, completing a quorum, and then send the leader
a newer report without it. The followers' timers run, their evidence looks stale to the leader, and an honest leader is
deposed. So a block may carry several reports of one broker, and the leader must use forwarded evidence as it is.

## Reports ride with votes

### The problem

At 400,000 events/s a broker finishes about 900 syncs a second. It reported to the leader at most every 2 ms, and to the others every 15 ms. So the
leader took in 2,700 reports a second, and read only the last of each broker before each of its 85 proposals.

I knew that packets mattered from a plain TLS ping between two brokers' machines, taken beside each load. p50 / p99 in ms:

| Load, about 420 MB/s into each | Packets a second, in and out | Ping |
|---|---|---|
| The probe: bundles and nothing else | about 20,000 | 1.4 / 3.0 |
| Tallylog, one delivery to each worker every 77 ms | 32,000 | 2.0 / 9.1 to 3.0 / 13.3 |
| Tallylog, a delivery every 10 ms | 43,000 | 5.6 / 18.6 |

### Options

| Option | Result |
|---|---|
| Report every 8 ms | A quarter of the reports, but a bundle was ordered in 24.1 ms against 20.2. Lost |
| Put off TCP's acknowledgements (`TCP_QUICKACK` off before each read) | I expected a quarter fewer packets. The count did not move, and p99 was 91 against 75. Lost |
| Send the report in the frame of the next vote | Below. Chosen |

The leader proposes when it has a quorum of ACCEPTs, so a report in the same frame is as fresh as one can be, and costs no packet. It goes with the
WRITE too, for the two slowest brokers, whose ACCEPTs come too late. Since votes go to all, so do reports, and the leader is no longer a special
case. Followers have then already checked the signatures in the next proposal.

A broker must know when no vote is coming, or a lone bundle would wait for nothing. It uses the leader's own test: is there a proposal, or would the latest
reports order a bundle? A liar can make that wrong, so a report never waits more than 20 ms.

| 400,000/s, 14 s each, in turn | Reports a second | Blocks a second | Arrival to ordering | End to end |
|---|---|---|---|---|
| Every 2 ms | about 440 | 86 | 23.3 / 38.5 | 46.7 / 121.6 |
| With votes | 192 | 98 | 21.0 / 32.2 | 44.2 / 74.9 |

The first run had two bad seconds, and its others had a p99 of 71 to 94, so the gain in the tail is far less than the last column says.

### What else could shorten agreement

On paper, from phases of 3.3 ms (a sync of 0.7, and the fourth fastest of six messages):

| Idea | Gain, mean and worst | Why not |
|---|---|---|
| Propose before the leader's own sync | 1 ms, 1.4 ms | A leader that restarts could sign two proposals, which is proof of a lie |
| Propose when the leader locks | 1.7 ms, 3.3 ms | It votes at a height before the last is decided, and makes half as many blocks again |
| Decide on all seven WRITEs | About 1 ms, and none in the tail | The seventh WRITE is hardly sooner than the fifth ACCEPT. Leader changes get a second rule |
| Start a height in every phase | 3.3 ms, 6.6 ms | [Most of a second protocol](agreement.md#one-height-at-a-time-not-pipelined) |

None of them, nor all together, closes the 25 ms between the figure and the goal.

## What a block may hold

### The problem

A leader could pad a block to 8 MiB with a field that decoding dropped. A report counted for ever, even after its signer had lost its disk. A request under a
revoked key was ordered and only then refused, and so took its member's share. The first and last had failing tests; the second was found by reading.

### Decisions

**Padding is refused at the vote, not at parsing.** Blocks that the first rules decided must still replay, padded or not. So parsing only notes it.

**One encoding is not enough.** A liar's report can hold 2,048 false hashes, and a block could hold 4n reports: over 2 MB. Checking holdings against open streams
gains nothing, since seven streams' windows already hold 1,792. So a large report must be needed, by the test that the leader already used to leave such reports
out, and one broker may have four. What is left is bytes that hostile members sign as their own.

**Reports end by height and at a rejoin.** The old rule for followers was that evidence with any dead report proves nothing. With reports that a liar can end at
will, by rejoining, that would have excused a censoring leader for ever. So followers work out again what the remaining reports prove.

**One member's keys a proposal is not enough either.** Three proposals in a row leave the same four brokers of seven, who cannot serve the export that the other
three need to start. So state remembers which brokers have yet to report under their new keys.

## Fair shares of requests, without giving a flood a way to depose leaders

Settled on paper, and checked by a property test. A leader's work for a block of 40 bundles and 10 requests measured 76 µs (`go test ./internal/core/control -bench .`).

### The problem

Followers depose a leader that leaves out what a block could hold. A hostile member can send more requests than any block holds, and different ones to each broker.

### Steps, each forced by a hole in the one before

1. **Time every pending request.** A flood makes every honest leader late.
2. **Give each member a share of a block, and time only its oldest few.** The flooder fills the leader's queue, and sends others to the followers. The leader drops the
   forwarded ones for want of room, and is deposed.
3. **Keep a slot for each broker's evidence, served first and in turn.** The flooder makes its requests 512 KiB each. One fills its share, so seven slots of four take 28
   large blocks, which can outlast a timeout.
4. **A member that has filled its share of any block is owed nothing more.** Four descriptions fill a share, so a leader could shut out a member that has a Kafka gateway.
5. **A full share excuses only requests that [rank after all that it took](../bugs/brokers/descriptions-excuse-censorship.md).** Chosen.

The share is a rule of validity, not only the leader's habit, so a hostile leader cannot fill blocks with its own requests either. Leader and follower use one piece of
code for it (`admission`).

### Small requests with large costs

Counting bytes is not enough. Describing 4,096 lanes is a tiny request with a large answer, so such requests weigh more. A member can swell the configuration by
revoking 4,096 certificates and then flood descriptions of it, so that request weighs what the configuration does. A commit of empty entries decodes to some sixty times
its size, so queues and the signature cache count decoded memory.

Refusing heavy reads past a budget was the alternative. It would have failed 300 workers that start at once; with weights they only wait a few blocks.

## What execution costs, and what keeps a snapshot cheap

### The problem

Execution is the one serial stage. At 400,000 events a second it gets a block of 2,000 events every 5 ms. The aim was well under 0.4 µs an event, and a
snapshot that stalls it for a millisecond or two.

### What was built

Appending to each lane's list as events come would grow 512 slices a block. So the appender counts each lane's events while it judges batches, makes one
allocation for the block, fills it, and then hashes lane by lane. Sessions are looked up once a batch, and topics and lanes are slice indexes. A test checks
that allocations do not grow with events.

`go test ./internal/core/state -bench . -cpu 4`, one run on an AMD EPYC while it was otherwise nearly idle. Each block also has ten requests.

| Lanes | Batches × events | A block | An event |
|---|---|---|---|
| 512 | 200 × 10 | 0.79 ms | 0.40 µs |
| 512 | 20 × 100 | 0.75 ms | 0.38 µs |
| 4,096 | 200 × 10 | 1.71 ms | 0.85 µs |
| 4,096 | 1 × 1 | 0.10 ms | |

So the aim was met only just, at 512 lanes: 16% of a core. At 4,096 lanes it was missed by a factor of two, which is still a third of a core. The benchmark
reuses its events, so they are warmer in the cache than a broker's would be.

I had guessed that results' encoding and the session map would matter. In the profile of the first row they are 3% and 2% of execution. SHA-256 is about 60%: the
lanes' chains 38%, and the tree of lane heads 26% with its copying. At 4,096 lanes nearly every event has a lane to itself, and so pays for a leaf and about two nodes.

### Options not taken (on paper)

The second was [taken later](#lifting-the-ceiling).

- **Pages of 64 lanes, copied on write.** It saves the 0.10 ms of a nearly empty block, and nothing under load, where every page is dirty.
- **Hashing lanes on several cores.** The core would need goroutines, which the simulator cannot replay. Worth another look only if execution becomes the limit.
- **One chain step for a run of events.** A consumer could then verify only at the ends of runs, and a delivery could not stop short.

### Lifting the ceiling

With stores, execution did become the limit. In 15 s at 400,000 events a second on a real voter, its loop took 5.3 s: indexing 1.0, the lanes' chains 1.35,
judging batches and encoding their results 1.0, the tree of heads 0.75, and the rest 1.2. About 3 s of that grows with the events, so 2 million would not fit.

**Indexing left the loop.** A loop of its own would have let a home ask for rows that were not there yet, and so tell a worker that an event was missing. So `History.Add`
only queues the block, a goroutine indexes it, and any reader first indexes what is left. Nobody can see the difference.

**Lanes are hashed in pieces of 512 events.** The core still has no goroutine: its caller passes a function that runs the pieces, in turn in the simulator. The loop takes pieces
too, so on a busy machine it never waits for a thread that has not begun. The serial pass now moves 8 bytes an event, and each piece allocates and fills its own entries in order.

| A block, in 512 lanes, on 8 processors | Before | After |
|---|---|---|
| 200 batches of 10 | 1.2 to 1.9 ms | 1.1 to 1.3 ms |
| 200 batches of 40, as at 2 million a second | 2.7 to 3.2 ms | 1.7 to 2.2 ms |

Those are five runs each on a machine with twice as many busy threads as cores. I expected the cores to give the gain, but with one processor for the pieces the second row took 1.8 to 2.3 ms:
most of it is from filling the entries in order. So what idle cores give is not measured here. In the profile of that row, 71% of execution is in the pieces, which leaves about 0.7 ms that is serial.

Results' trees and retention's hashes could be pieces too. They are 0.15 ms a block together, and would wake a thread for the smallest block, so they stay.

### Snapshots

My first design had `Snapshot` build the protobuf message. For 5,000 sessions that is thousands of allocations on the serial stage, so it only copies flat values, and
`Encode` sorts and builds off the loop. That is safe because nothing a session points to is overwritten: windows are appended to and re-sliced, never edited.

Used request ids were the other worry: 20,000 at a time, in a map, and a snapshot must list them in one order. An id covers its request's expiry, so ids are filed by
(second of expiry, member). Each bucket has a small map and an append-only list in execution order. A snapshot shares the lists, and expiry drops whole buckets.

| Lanes, producers | Taking it | Encoding it | Size |
|---|---|---|---|
| 512, 210 | 0.30 ms | 0.6 ms | 0.48 MB |
| 4,096, 5,000 | 5.7 ms | 10.8 ms | 3.7 MB |

In the second row, 93% of the taking was the groups' deep copy of 4,096 lagging lanes, not the sessions that I had planned for. Most of that was the lanes'
lag marks, which never change, so the copy now shares them. Back to back on two cores of a busier machine, taking it fell from 10.7 to 2.2 ms, and from 0.49 to 0.21 ms in the first row.

### Many small batches

With 5,000 producers, a block on real machines had 1,250 batches of three events, and took 8.5 ms from ready to signed in place of 3. In a profile of such a block, judging the batches was 44%, and a third of that was
encoding results by reflection. Lanes were 26%, retention's charges 13% and the results' trees 13%.

Only the judging must go batch by batch. The other three now run side by side, an appended result is encoded directly, and a session reuses its list of results. No root changes.

| `BenchmarkExecute` at 512 lanes, three alternating runs on a busy machine | Before, ms | After, ms |
|---|---|---|
| 200 batches of ten events | 1.8, 1.3, 0.9 | 1.1, 1.1, 0.7 |
| 1,250 batches of three | 4.0, 4.2, 3.1 | 2.4, 2.1, 1.7 |

One buffer for all of a bundle's results would save another allocation, but a quiet session's last result would keep all of it alive.

### A refusal must be true

The first sketch dropped a session when it ended, and refused batches of unknown sessions. But the retry of an appended batch would then be told "refused", and its
sender might pay again. Unknown old sessions now get "forgotten", which the client reports as an unknown outcome. Ended sessions stay as bounded tombstones, so that a
fenced producer still gets a clear refusal. The property test sends any batch ever signed in any order, and fails if one is ever both appended and refused.
