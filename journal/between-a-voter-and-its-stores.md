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

One gap is left. A bundle that an unlisted store holds, and that is not yet ordered, does not keep it from counting as drained, or a hostile relay could delay a drain for hours. If the store stops in
the moment before such a bundle is ordered, the voter pulls it, as it would after a crash.
