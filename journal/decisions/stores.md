# A voter and its stores

One machine for each member [could not carry the full load](three-hundred-machines.md), so a member may keep its payloads at stores. The voter admits, places and accounts for every bundle, and sees none of its bytes. [Another file](feeding-from-a-home.md) covers the way out to consumers.

## How a voter and its stores talk

### The problem

A voter may report a bundle only while a connected store has it synced, and a store may write only what its voter has admitted. The
two are separate processes, either of which can die, freeze or lose a connection at any frame. A store also takes in about 110 MB/s
while blocks come every 4 ms, so the path may have no timer and no copy. The choices below come from reasoning about orders of events, and
are checked in the simulator. None was compared by speed.

### Choices

**The voter's end shares intake's loop.** A loop of its own would add two changes of goroutine to each bundle, even in a broker with no stores.
Calling it directly would save one more queued function, but a direct `Keep` could then overtake a queued `Discard` of the same bundle. So every call is queued.

**A pulled bundle travels on the control connection.** The first plan had it on the bulk one, so that it would delay no order. There it could overtake
an earlier `Discard` of the same bundle, and the store would then delete what the voter had just reported. Pulls are rare, so order was worth more.
Repair's bundles stay on the bulk connection, since filing says afterwards what is really there.

**The voter times writes itself.** My first design had each store report its oldest unfinished write. The voter already knows when it sent each order, and its
figure also covers a slow link. Both ends count ticks and not the clock, so a process that was paused does not drop all its peers on waking.

**Slow is relative.** Dropping a store costs a rejoin and a resend of its streams. If every disk of a member is slow, that only adds work, so a store is
slow, or is dropped for a stalled write, only while a sibling does better. Silence always drops it.

**The voter calls back before it accepts a store.** A store with a wrong address could otherwise take bundles that no home can read. The answer has a random
number from the store's hello, which catches a settings file that was copied from a sibling.

**A store says hello only when its writes are over.** A write that ended later would leave a loose bundle that the voter never learns of, and so never
frees. This also keeps a store with a hung disk from being accepted again and again.

**A forged bundle is passed as one zero byte.** That is no manifest, so the voter's ordinary path for a bad bundle charges the member. A message of its own
would have needed a second path.

**The store has two allowances of its own.** The voter's limits work by not reading, and so cannot charge for what a relay sends and then abandons. A hostile relay could
connect, send 8 MiB and close, without end. So unanswered bytes of a closed connection count as waste at the store. Each relay's connection also makes the store dial
the voter, which limits handshakes by host. One member could have spent the whole of a store's rate, so each has 32 dials a second.

**A live read has its own deadline.** With the deadline in the home, one frozen store would have cost the block all its lanes. The read instead ends with
the parts that it has.

**Unlisting keeps the connection.** Dropping the store would have made the voter count its chapters again with no new code, but at the price of a rejoin, and of a
moment in which its history could not be read.

### Admitting in advance

On 376 machines a hop took 1.2 ms and a sync about 1, and `sync` had a mean of 3.4 ms, because the store waited for the voter's order before it wrote. There were three ways to drop that round trip.

| Option | Verdict |
|---|---|
| Write everything, and delete on a skip | A skip could delete a copy that the voter had reported, and a hostile relay could fill the disk as fast as it sends |
| The voter grants stream, key, numbers and bytes in a frame of its own | A new frame and a second account of the windows, to say what its last order already shows |
| An order to keep admits the next 16 numbers on its connection | Chosen. A voter that holds a connection stops answering, so its windows and shares end the advance with no new code |

A skip still deletes nothing. The copy is filed if it was ordered, and otherwise goes with the loose bundles that each checkpoint passes. Each store lets a member waste 1 MiB a second that way, which is what the voter allows it to abandon.
So the worst for one disk doubles, and past that allowance the store only waits for orders as before.

The store's word that a bundle is synced can cross an order to discard an earlier copy. It therefore names how many such orders it has had, and the voter ignores it unless that is all. The order to keep still comes
and is still answered, so a word that is ignored, or that overtakes its manifest, costs only the round trip. The price is one more small frame for each group of writes.

A second reading of the advance, the pushes and the pulls found no false report, early deletion or false signature, and three costs that nobody paid. Each was shown by a failing test first.

| What a hostile member could do | Measured | Remedy |
|---|---|---|
| Send many bundles under one number of an advance. They stay loose until the stream passes that number, which its relay can put off for hours, and a store lists all of them in its hello | 100 written for one that was kept | An advance writes each number once |
| Use advances to put one bundle at every store, and pull it. Every store read and sent it, for one charge | 277 MiB between six stores, against 55 for one copy | A pull pays for every copy that comes |
| Put one good event among batches that are never appended, and not read its lane. The home's cache counted the event, and held the whole frame | 1 GiB of frames counted as under 10 KiB | The cache counts all that was pushed, as a voter's counts whole bundles |

Copying each event out of its frame would also have ended the last, at the price of an allocation for every event. Deleting a skipped copy would end the second at its cause, but a store's word that it is synced can cross the skip.
So a consumer's small read of such a bundle is still answered by every store.

### From a block to a worker

| Mean on 376 machines | What it was | What was done |
|---|---|---|
| Gathering, 1.2 ms | A profile showed 0.6 ms of hashing for each block | Pushed events are hashed as they come. The sixth that a home has itself is still hashed with its block |
| Delivery, 1.3 ms | About 30 frames were spread over 1.5 ms, the last third by timers, so that votes would not wait behind them | A home has no votes, and sends them at once |
| Execution, 2.1 ms | Judging batches is 27% of its CPU, the lanes' hashes 37%, the trees 23% and retention's charges 7% | Nothing. Doing the results' trees and the charges beside the lanes' hashes gave 840 µs against 857 for 2,000 events on a busy machine, which is noise |

The effect of these and of the advance on real machines was not measured when this was written.

### The first seconds of load

The first 8 s had a p99 of 70 to 140 ms, against 47 later. Three things warm up.

- **The heap.** A store grew from 60 to 700 MB, with about a sixth more time in the kernel meanwhile. `GOGC=300` made the spikes much worse (238 ms against 68), so new pages are dear there. Of the live heap, 289 MB were frames
  that three caches held for 2 s each. Pushed events are now kept for 400 ms, and a home's runs for 250 ms. A store's own bundles still stay for 2 s, which is about 130 MB at this load. With 1 s, a simulated store
  came to make a segment of 16 MiB, and exceeded a test's bound on its size. That was timing and no leak, but the gain was unmeasured, so I took it back. Touching the pages at the start would have cost every small store that memory.
- **The segments.** Stores waited twice as long for their disks until retention, which held 5 s of the load, gave them segments to use again. A sync of 128 KiB took 0.19 ms in a new segment here, and 0.11 in a used one.
  This is left as [it was chosen](disk-layout.md). A cluster with a longer retention writes to new segments for longer.
- **The spares,** which [workers now start with](choosing-sources.md#a-standing-spare).

I had also suspected placing and the rule for slow stores. No stream moved in those seconds but one. A store was judged slow twice in 3 minutes among 42, each time after 300 ms without a sync or a word, and a needed member's failover rests on that limit. So it stays.

### The test

`TestALinkMayBreakAtAnyFrame` takes a store through joining, passing, keeping, mending, reading and filing, once for each frame that any end receives, and breaks that
frame's connection. Every call must end once, no read may give wrong bytes, all that was called synced must be filed, and no bundle may stay in memory.

On one busy machine, with two stores a member at 20,000 events/s, a store spent 13% of its CPU on verifying bundles and 9% on writing them. All the rest
of these two packages took about 3%, not counting their frames. So reads still go to every sibling, and no home remembers which store has which stream.

### What a second reading found

The finished code was read against its invariants a second time. No path was found that frees data early, reports an unsynced bundle, or signs unchecked bytes.
These were found, and all but the last were first shown by a failing test.

**One member could shut another out of a store.** The store kept unanswered bundles by ref alone, and gave an answer to the first copy. A hostile broker has every relay's bundles, so
its relay could bring them first, while the voter was not reading it. Each answer then cleared the hostile copy, and the honest one stayed counted. After 16 bundles of half a MiB, the
store stopped reading the honest member for as long as its connection lasted. Answers now name the member. A ticket in each manifest would be exact, but would have had to pass through all of intake.

**A worker could load the voter through its homes.** Opening or closing one lane has the home send all the worker's lanes, and was charged as one small call. One worker with 512 lanes caused over 4,000
such lists in a second, at one home. The call now pays for the list. Charging every call would have made an honest worker that opens thousands of lanes one by one wait many seconds, so calls that share a list pay once.

**One store could stop every home, unseen.** Cut off from its siblings and not from the voter, it made each of them stop serving, while the status showed all as serving. Dropping it would
not do, since it comes back at once and each drop costs a rejoin. The voter now treats it as unlisted, which needs no new state in intake or repair. It does so only when no store could serve
otherwise, because its history is then copied again.

**A store that missed its voter's move never found it,** since it learnt the configuration only from that voter. While it is not serving, it now follows the configuration as a client does.

**A status could show a store as drained too soon.** It read the stores' states and the count of unfiled bundles at two moments. Intake now publishes them together. The simulator has one thread, and cannot show this.

That left a gap, for a bundle that an unlisted store holds and that is not yet ordered. [The simulator showed it](simulator.md#stores-in-the-simulator), and such a bundle now counts too.

## Placing streams, and losing stores

A voter with stores admits manifests, and the bytes are on machines that come and go. These are the choices that followed from that. Unless a figure says otherwise,
it comes from the simulated host.

### Reports outlive stores

A report counts for 512 blocks. Three honest members can each report a bundle and then lose the store that had it, one after another, with never more than one at fault.
Two liars who kept those reports can then order a bundle that nobody holds, and execution waits for ever. So a voter that forgets a reported bundle has a `Rejoin` ordered,
under a new nonce each time. `TestReportsOfWipedStoresCannotOrderWhatNobodyHolds` plays this, and fails without the rule.

A broker that starts by trusting its log asks for one too. That costs one request, so it is done with or without stores. That test passes without this second rule,
because the request that the broker made before it trusted its log is usually still queued, and is ordered. When all start together they make no such request, and
`TestReportsFromBeforeEveryBrokerRestartedCannotOrderWhatNobodyHolds` fails without the rule.

The design had the voter read each adopted bundle to check its stream's key, since a recovery could reuse a stream's id. I built that, and removed it: stores need version 3 of the
rules, under which no id is used again. A voter's own folder under version 2 can still hold a bundle of a reused id, as it always could, if power failed between syncing the bundle and the
block that opened its stream, and a recovery then gave that block up. By reasoning, the worst that follows is one stream that stalls until it closes, since each batch is authorised by itself.

### Placing

**Replaced in part:** a slow store now [gets a smaller share](crowded-stores.md), and neither rests nor sheds streams one by one.

The load of a stream is its rate plus 1 MiB a second. Without the constant, relays that open before their traffic starts would all look free, and 14 of them would fall on six stores
at random. The first rule moved a stream only if it was under two thirds of the gap between two stores. That left two heavy streams together beside two idle ones, so it is now three quarters.

I first trusted the state that a store shows, and that failed twice.

- A store whose syncs took 600 ms was dropped after a second, came back at once with nothing to write, was the least loaded, and got streams again. It was dropped again 1.5 s later.
- A store with less room than one new segment refused bundles and still showed room. So its streams were not moved for that.

So a store now rests after any failure, for a time that doubles. A rest only keeps new streams away. If it also moved streams off, a general overload would herd them all onto one store.
For the same reason, streams stay put while more stores are slow than are not. Without that rule, two slow stores of three sent all four streams to the third.

That was not enough on real machines. With ten stores a member at 1,000,000 events/s, a little past what they could take, the voters moved streams 694 times in 20 s for slowness, and
750,000 events/s were delivered. The logs show one late write emptying a store of its six streams, and a store that took some of them being emptied a second later, by then of 11 or 14.
So a slow store that still answers now loses one stream every 300 ms, and only while a write is overdue. One that is silent, full or gone still loses all at once.
In the simulated host, one sync of 500 ms now costs a store one stream of two. The price is that a bad disk with six streams keeps the last for 1.5 s longer, unless a write takes
a second and the store is dropped. The run with ten stores has not been repeated.

A relay dials the new store before it leaves the old. Otherwise one that cannot reach its place would lose a second in every two.

A move first closed the old connection with bundles still on it, and sent nothing until the new one was through to the voter. Now both are read until the old one is drained.
The voter decides whether the relay may carry on, since only it knows whether the old store is well. We suspected moves of the tail on real machines, and made them rarer too.
That guess was wrong: there were none after the start. The cause is in [pulling between stores](#pulling-between-stores), which also has the wait for a late relay.

### Leaving a silent store

A link counts six silent looks, not 1.5 s on the clock, so a client that was itself paused does not leave every store at once. A fixed limit would never let a frame through that takes
longer than that to arrive, so the limit doubles.

### Two turns of a loop

Moving the group writes behind the stores' interface added two turns of the intake's loop for each group: one to start it, and one to gather its outcomes into a report. I took that to be free.
With two overloaded cores it was not. These are the MiB a second in `TestTwiceWhatBrokersCanTakeCostsThemNoneOfTheirRate`, over seeds 1 to 12.

| Build | Mean | Least |
|---|---|---|
| Before stores | 12.35 | 11.6 |
| With the two turns | 12.00 | 11.1 |
| Without them | 12.38 | 12.0 |

### The intake's loop as the ceiling

These runs had 63 streams, on up to 260 real machines. With 21 streams at 400,000 events/s, the voter's intake loop was 20% busy.

| Offered a second | Stores a member | Outcome | Intake's loop busy |
|---|---|---|---|
| 1,000,000 | 16 | Held, with a p99 of 100 ms | 52 to 75% |
| 1,500,000 | 16 | Barely held, with a p99 of 1.8 s | 78 to 94% |
| 2,000,000 | 16 | Fell to 1,120,000 | 45 to 71% |

I profiled seven voters in the simulated host, with 56 streams and 16 stores each. Half of the loop's time followed groups of writes: each one, at any store, walked every unordered
bundle of every stream to make the holdings. That cost rises as ordering falls behind, so it feeds on itself. Now a stream keeps its holding until it changes.
These are seconds of CPU, from two runs of each build side by side.

| Part | Before | After |
|---|---|---|
| All of the loop | 3.51 | 2.33 |
| Making holdings | 1.49 | 0.37 |
| Answering relays | 0.44 | 0.36 |
| Fitting relays to the window | 0.37 | 0.35 |
| Looking for gaps in peers' reports | 0.14 | 0.07 |

I had also suspected placing and statuses, which hardly show. These figures leave out what it costs a real loop to wake a writer for each frame. The real runs have not been repeated.

I also tried one report for all the stores that answer in one turn of the loop. That could save a busy loop up to 29% of what is left, but a simulated loop is never busy, so the gain is unmeasured.
It shifted the timing, and `TestExtractsAreMadeWhileStoresAreWipedRolledBackAndDrained` failed, with one store at up to 34 MiB where 26 are allowed. So I left it out. It is not the cause, though:
over seeds 1 to 24 that test fails in the same way 9 times with it, and 15 times without. A listing of the store's files showed no leak. A burst had doubled the segments' size, and one empty segment of 16 MiB was made ready, since a segment may take a 32nd of the disk and the test's stores have ample ones.
With disks of 48 MiB, 21 of the 24 seeds pass, and the rest reach 28 MiB once and then fall to 12. I left the test as it was.

## Pulling between stores

On real machines at 400,000 events/s, 2 to 15% of events waited over 16 ms at each voter for one ordered bundle that had not come, and some for over 128 ms. Any link
between two of those machines drops to about 5 MB/s for 200 ms every 10 s. A stream of 30 MB/s then trickles, and a member has 14 of them. A hostile relay can do the same on purpose.

A pull crossed two voters' links, so a voter with stores waited 250 ms for a relay, and a budget of waiting kept hostile relays to a tenth of the time. Making the pull cheap
removed both rules. The figures below are from the simulated host, whose round trips are far shorter than real ones.

### The path

The voter still chooses what to pull and from whom, since it has the reports and the shares. Its store asks any store of the other member, which reads from its siblings.
I weighed two other ways, and built neither.

- The supplier's voter could have its store push the bundle. That saves the hop to a sibling, but a store would then check bundles that it had not asked for, and every
  mix of members with and without stores needs a case of its own.
- Each store could dial only one store of each member. That is 6 connections in place of 36, but one dead store on each side could then part two sound members.

A member's stores split the allowance of one voter, so a flood gets no more than before. My first supplier held only the connection while in debt, and answered all that it had
already read. One burst then ran up so much debt that nothing was sent in the second that the test measured. Now it stops answering too.

A store finds a filed bundle only by its chapter and place. A peer could send those, but a store takes a bundle that does not match its name for damage. So the supplier's own voter
looks them up.

### When to pull

A relay sends to five members only. These are how much later than the first member a sixth executes its bundles.

| Rule | The first bundle | Each later one |
|---|---|---|
| 4 ms after it is ordered | 6.2 ms | 5.8 ms |
| Or 4 ms after f+1 report it | 5.2 ms | 5.8 ms |
| And at once, while the relay has not brought the last one pulled (chosen) | 5.2 ms | 0.2 ms |

I thought of scaling the grace to how long pulls take. A dead or lying peer moves that estimate, and it goes stale between pulls, so I left it out. What keeps pulls from
feeding on themselves is the old rule for crowding, now also for unordered bundles. With every store of a member 20 ms away, it pulled 6 bundles in a second with the rule, and
204 without. The rule needs most stores to be late, since one frozen store can hold the streams of more than f members.

With the first two suppliers silent, the lag was 21 ms when one more was asked at each hedge, and 13 ms with f more at once.

### Faults

These are the longest waits for an acknowledgement, measured in steps of 10 ms. It is 10 ms with no fault. A member is *needed* when two others are dead.

| Fault | Before | After |
|---|---|---|
| A relay's link to a needed member is cut for 200 ms | 160 ms | 20 ms |
| A store loses power | 10 ms | 10 ms |
| A needed member's store loses power, or freezes | 260 ms | 260 to 270 ms |
| The leader's voter loses power | 170 ms | 170 ms |

The third is the time until the store counts as slow. The voter has admitted a bundle there, so it sees no gap until it gives that write up.

### History

Refilling a lost store sent up to 96 MiB/s into its voter and out again. It now takes the same path, spread over the stores. It has its own connections and allowance, since a
debt for history would otherwise pause live pulls. Draining an unlisted store still crosses its voter's link.

A step of four pieces could ask one peer for 512 small bundles, and a peer takes 256 pulls at once. The rest failed, and the refill paused. With only one peer up, 4,100 bundles took 4.5 s
at one store and 8.5 s at four. A step now asks for 256 at most, and both take 0.64 s.

## Filing at stores, and knowing that history is whole

### The problem

With stores, the index is on the voter's disk and the payloads are on up to 16 others. Each disk can be lost, restored from an old copy or taken away by itself.
The voter must still know which chapters lack bundles, and a store must never delete what may be the last honest copy.

### What says that a chapter is whole

| Option | Why not, or why |
|---|---|
| The voter writes which store has each bundle | The file is wrong as soon as a store's disk is swapped, and nothing shows that. It needs an identity and a generation for each disk |
| Each store lists its chapters when it connects | A listing says that a file exists. It cannot say that the stores together cover a chapter |
| The voter asks, and keeps the answer in memory | Chosen. An empty, old, absent or unlisted store all give the same thing, a short answer, and repair already fills gaps |

The price is one question for each kept chapter after the voter starts or a store goes. The first question has no table, so it is small. The voter's own folder keeps its
`incomplete` markers, so a broker without stores asks nothing, and starts as before: 0.34 to 0.36 s with 90,000 files, against 0.35 to 0.37 s.

An answer can be overtaken by the loss of the store that gave it. So each question carries a count of doubts, and an answer from before a doubt closes no gap.
A new chapter does not count in `missing_blocks` until its first answer, or the figure would flicker at every checkpoint. It does count wherever something would be deleted.

### One way to mend

Repair used to write a fetched bundle straight into its chapter, with a frame of its own kind and a `Mender` that held the places. Over a network that would be a session
with state at both ends. Now a mended bundle is loose like any other, and the chapter is offered again. New chapters, returning stores, jumps and repair all use the
one call, and a crash between the two steps leaves only a loose bundle.

### Freeing what was passed

My first design was to remember the loose bundles that each store shows when it connects, and to judge them at the next checkpoint. That misses three cases: bundles written after the
store connected and then jumped over, a pulled bundle that lands after its chapter was filed, and a mended one whose chapter expires first. Each would be carried from segment to segment for ever.

So the order is turned round. The voter remembers only a checkpoint's streams. Once history is whole through that checkpoint, it asks every store what is loose, and discards what the streams have passed.
That needs no list of bundles in memory, and in a healthy cluster the answer is only the bundles since the checkpoint.

### Smaller choices

- The chapter's hash is inside a store's places file, and not in its name. One height then has one file, and a history that a recovery gave up is replaced when the true one is offered.
- The voter's own places files are unchanged, byte for byte. Their sizes come from the chapter beside them.
- A store removes a places file before it frees the segments that the file names. It does not know the floor after a restart, so the other order would look like damage.
- A full broker leaves out a chapter of which it stored nothing. Every voter with stores stores nothing, so all could have left out the same one. They never do.
- An extract goes on from the bundle that was missing. Starting again would have sent the whole chapter over the voter's link every second while a store was away.
  It still fetches whole bundles, 4 MiB at a time. A manifest and the topic's own events would do, and would be the next step if extracts ever fill that link.

### What it costs a broker without stores

A read now makes named rows first and fetches their bytes second. My first version also copied each row's name into a list of parts, and `BenchmarkReplay` allocated 25% more.
Without that copy, and with only as many rows as fit, it allocates 8% more. Its speed, in four pairs of runs at a load average of 70, was 306,000 to 528,000 events/s against 387,000 to 552,000.
That is too noisy to show less than a tenth. New events are served from memory, and do not take this path.
