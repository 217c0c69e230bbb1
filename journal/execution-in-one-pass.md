# What execution costs, and what keeps a snapshot cheap

## The problem

Execution is the one serial stage. At 400,000 events a second it gets a block of 2,000 events every 5 ms. The aim was well under 0.4 µs an event, and a
snapshot that stalls it for a millisecond or two.

## What was built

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

## Options not taken (on paper)

- **Pages of 64 lanes, copied on write.** It saves the 0.10 ms of a nearly empty block, and nothing under load, where every page is dirty.
- **Hashing lanes on several cores.** The core would need goroutines, which the simulator cannot replay. Worth another look only if execution becomes the limit.
- **One chain step for a run of events.** A consumer could then verify only at the ends of runs, and a delivery could not stop short.

## Lifting the ceiling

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

## Snapshots

The plan had `Snapshot` build the protobuf message. For 5,000 sessions that is thousands of allocations on the serial stage, so it only copies flat values, and
`Encode` sorts and builds off the loop. That is safe because nothing a session points to is overwritten: windows are appended to and re-sliced, never edited.

Used request ids were the other worry: 20,000 at a time, in a map, and a snapshot must list them in one order. An id covers its request's expiry, so ids are filed by
(second of expiry, member). Each bucket has a small map and an append-only list in execution order. A snapshot shares the lists, and expiry drops whole buckets.

| Lanes, producers | Taking it | Encoding it | Size |
|---|---|---|---|
| 512, 210 | 0.30 ms | 0.6 ms | 0.48 MB |
| 4,096, 5,000 | 5.7 ms | 10.8 ms | 3.7 MB |

In the second row, 93% of the taking was the groups' deep copy of 4,096 lagging lanes, not the sessions that I had planned for. Most of that was the lanes'
lag marks, which never change, so the copy now shares them. Back to back on two cores of a busier machine, taking it fell from 10.7 to 2.2 ms, and from 0.49 to 0.21 ms in the first row.

## Many small batches

With 5,000 producers, a block on real machines had 1,250 batches of three events, and took 8.5 ms from ready to signed in place of 3. In a profile of such a block, judging the batches was 44%, and a third of that was
encoding results by reflection. Lanes were 26%, retention's charges 13% and the results' trees 13%.

Only the judging must go batch by batch. The other three now run side by side, an appended result is encoded directly, and a session reuses its list of results. No root changes.

| `BenchmarkExecute` at 512 lanes, three alternating runs on a busy machine | Before, ms | After, ms |
|---|---|---|
| 200 batches of ten events | 1.8, 1.3, 0.9 | 1.1, 1.1, 0.7 |
| 1,250 batches of three | 4.0, 4.2, 3.1 | 2.4, 2.1, 1.7 |

One buffer for all of a bundle's results would save another allocation, but a quiet session's last result would keep all of it alive.

## A refusal must be true

The first sketch dropped a session when it ended, and refused batches of unknown sessions. But the retry of an appended batch would then be told "refused", and its
sender might pay again. Unknown old sessions now get "forgotten", which the client reports as an unknown outcome. Ended sessions stay as bounded tombstones, so that a
fenced producer still gets a clear refusal. The property test sends any batch ever signed in any order, and fails if one is ever both appended and refused.
