# How a voter and its stores talk

## The problem

A voter may report a bundle only while a connected store has it synced, and a store may write only what its voter has admitted. The
two are separate processes, either of which can die, freeze or lose a connection at any frame. A store also takes in about 110 MB/s
while blocks come every 4 ms, so the path may have no timer and no copy. The choices below come from reasoning about orders of events, and
are checked in the simulator. None was compared by speed.

## Choices

**The voter's end shares intake's loop.** A loop of its own would add two changes of goroutine to each bundle, even in a broker with no stores.
Calling it directly would save one more queued function, but a direct `Keep` could then overtake a queued `Discard` of the same bundle. So every call is queued.

**A pulled bundle travels on the control connection.** The first plan had it on the bulk one, so that it would delay no order. There it could overtake
an earlier `Discard` of the same bundle, and the store would then delete what the voter had just reported. Pulls are rare, so order was worth more.
Repair's bundles stay on the bulk connection, since filing says afterwards what is really there.

**The voter times writes itself.** The plan had each store report its oldest unfinished write. The voter already knows when it sent each order, and its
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

## Admitting in advance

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

## From a block to a worker

| Mean on 376 machines | What it was | What was done |
|---|---|---|
| Gathering, 1.2 ms | A profile showed 0.6 ms of hashing for each block | Pushed events are hashed as they come. The sixth that a home has itself is still hashed with its block |
| Delivery, 1.3 ms | About 30 frames were spread over 1.5 ms, the last third by timers, so that votes would not wait behind them | A home has no votes, and sends them at once |
| Execution, 2.1 ms | Judging batches is 27% of its CPU, the lanes' hashes 37%, the trees 23% and retention's charges 7% | Nothing. Doing the results' trees and the charges beside the lanes' hashes gave 840 µs against 857 for 2,000 events on a busy machine, which is noise |

The effect of these and of the advance on real machines was not measured when this was written.

## The first seconds of load

The first 8 s had a p99 of 70 to 140 ms, against 47 later. Three things warm up.

- **The heap.** A store grew from 60 to 700 MB, with about a sixth more time in the kernel meanwhile. `GOGC=300` made the spikes much worse (238 ms against 68), so new pages are dear there. Of the live heap, 289 MB were frames
  that three caches held for 2 s each. Pushed events are now kept for 400 ms, and a home's runs for 250 ms. A store's own bundles still stay for 2 s, which is about 130 MB at this load. With 1 s, a simulated store
  came to make a segment of 16 MiB, and exceeded a test's bound on its size. That was timing and no leak, but the gain was unmeasured, so I took it back. Touching the pages at the start would have cost every small store that memory.
- **The segments.** Stores waited twice as long for their disks until retention, which held 5 s of the load, gave them segments to use again. A sync of 128 KiB took 0.19 ms in a new segment here, and 0.11 in a used one.
  This is left as [it was chosen](disk-layout.md). A cluster with a longer retention writes to new segments for longer.
- **The spares,** which [workers now start with](choosing-sources.md#a-standing-spare).

I had also suspected placing and the rule for slow stores. No stream moved in those seconds but one. A store was judged slow twice in 3 minutes among 42, each time after 300 ms without a sync or a word, and a needed member's failover rests on that limit. So it stays.

## The test

`TestALinkMayBreakAtAnyFrame` takes a store through joining, passing, keeping, mending, reading and filing, once for each frame that any end receives, and breaks that
frame's connection. Every call must end once, no read may give wrong bytes, all that was called synced must be filed, and no bundle may stay in memory.

On one busy machine, with two stores a member at 20,000 events/s, a store spent 13% of its CPU on verifying bundles and 9% on writing them. All the rest
of these two packages took about 3%, not counting their frames. So reads still go to every sibling, and no home remembers which store has which stream.

## What a second reading found

The finished code was read against its invariants by someone who had not written it. No path was found that frees data early, reports an unsynced bundle, or signs unchecked bytes.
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

That left a gap, for a bundle that an unlisted store holds and that is not yet ordered. [The simulator showed it](stores-in-the-simulator.md), and such a bundle now counts too.
