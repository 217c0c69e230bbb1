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
