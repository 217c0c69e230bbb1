# Every server and client is event-driven code on a loop

## The problem

The fault simulator has to run the real agreement, execution, relay, storage and client code, and a seed has to
replay exactly. Code that starts its own goroutines cannot promise that: Go's scheduler and `select` are random.
This had to be settled before the first line, since it shapes every package.

## Options

None of these was measured; the choice was made on paper, and its cost was checked afterwards in profiles.

1. **Goroutines and channels, tested under `testing/synctest`.** The most familiar Go. It gives a fake clock, but not
   an order of events, so a failing seed would fail only sometimes. Rejected.
2. **Pure cores, with goroutine wiring that the simulator writes again.** The cores replay, but most bugs in systems of
   this kind are in the wiring: what is synced before what is sent, what is resent after a reconnect. The simulator
   would test a copy. Rejected.
3. **One `Loop` interface (post, timer, off-loop work), one `Network`, one `FS`.** All logic is callbacks. Chosen.

## What makes it fast enough

One thread could not hash 410 MB/s and check 40,000 signatures a second. So a connection's handler has two halves:
`Receive` runs on the connection's own goroutine and does all that needs no state, then returns a small step for the
loop. A broker forks a loop for each of agreement, intake, execution, delivery and requests. In the simulator the same
halves run one after the other.

Payload buffers are ordinary garbage-collected slices. Pools with reference counts were rejected on paper: a bundle is
shared by the disk writer, execution, the cache and many sockets, and one early release would deliver another bank's bytes.

## The price

Callbacks read less well than straight-line code, and the public client needs a thin blocking wrapper for each call.
