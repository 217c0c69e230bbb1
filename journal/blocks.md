# What a block holds

A block holds only reports and requests, and every broker derives the rest. Each report lists all that its broker has pending, and each member has a share of the requests. The sections give the reasons for those choices, and the limits that keep a leader from abusing them.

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
4. **A member that has filled its share of any block is owed nothing more.** Chosen. The price: a leader can delay one request of a member that is saturating its own
   share, until the request expires or the load drops.

The share is a rule of validity, not only the leader's habit, so a hostile leader cannot fill blocks with its own requests either. Leader and follower use one piece of
code for it (`admission`).

### Small requests with large costs

Counting bytes is not enough. Describing 4,096 lanes is a tiny request with a large answer, so such requests weigh more. A member can swell the configuration by
revoking 4,096 certificates and then flood descriptions of it, so that request weighs what the configuration does. A commit of empty entries decodes to some sixty times
its size, so queues and the signature cache count decoded memory.

Refusing heavy reads past a budget was the alternative. It would have failed 300 workers that start at once; with weights they only wait a few blocks.
