# Which checkpoint a lagging broker may believe

## The problem

The design had a lagging broker take the latest *stable* checkpoint: one whose hash 2f+1 brokers have signed. Take seven brokers, of which two
hostile ones fall silent and one honest one is far behind. The four that are left cannot decide a block without it, and can give it only four
signatures. Nothing ever moves again, with no more than f faults.

## Options

1. **2f+1 signatures, asked for when needed.** Stuck, as above.
2. **Every broker stores the 2f+1 signatures of its stable checkpoint.** Then one honest peer is enough. But the liars can withhold theirs from
   the moment the fifth broker lags, and peers serve pulls only for recent chapters, so the stable checkpoint can be too old to go on from.
3. **f+1 signatures.** One is honest, and execution is deterministic, so that is safe. Chosen, with two additions.

**Old keys.** An empty broker knows only the cluster file. One replaced key and f hostile members make f+1 signatures under it. So it waits until
2f peers have answered, and any honest one among them proves the change first. Forging now takes 2f keys.

**Chapters that nobody wrote.** A full broker leaves out a chapter of which it stored nothing. If it were the one honest signer, every broker that
could have built that chapter might jump over it. Among 2f+1 that executed a block, one honest one holds its bundle, so under the first design this
could not happen. I saw it only when writing the docs. A broker that lacks a chapter now offers only stable checkpoints.

Deleting history still needs 2f+1 equal hashes, which travel in reports. That also stops a broker whose state has diverged in a way that no root shows.

## When to jump

At first a broker took a checkpoint only when peers no longer had a block or bundle. In the wipe scenario at 50,000 events/s, it pulled and executed
old bundles for 12 s, until it met one that was gone; the checkpoint then took under a second. (The machine's load average was near 250.) Now it
jumps at once if its disk is empty, or when it has not reached its peers' checkpoint in 2 s.

My first version read "empty" from the must-rejoin mark each time. In a simulated test the rejoin was ordered first and cleared the mark, and the
broker sat out the 2 s.

After both changes, at 50,000 events/s with a checkpoint about every 2 s and 800 MiB kept. The machine was saturated in every run (load average 70
to 110, and a p99 of seconds even before the wipe), so these are poor figures, and say nothing of what refilling costs live latency:

| Scenario | Voting and serving after | Whole after |
|---|---|---|
| `faults/wipe.toml` | 3.6 s | 13.6 s |
| `liars/repairs.toml`, first run, at 5 blocks a second | 11.8 s | 20.2 s |
| `liars/repairs.toml`, second run, at 9 blocks a second | 3.4 s | 16.3 s |

"Whole" there owes as much to retention passing the gap as to filling.

## Checkpoints that turn over

Brokers write the same checkpoint at different moments, so each offers its newest three, and a peer keeps the one being sent in memory until its
last piece. All pieces come from one peer, since only the whole can be checked and a bad one must have an owner.

## A hash that leaves something out

A bundle's hash does not cover its relay's signature. A liar could fill a gap with the right hash and a bad signature, and the repaired broker would
later look like a forger to whoever pulled from it. So repair checks signatures as intake does, and `forge-repairs` tells that lie.

## A pause of 8 s

Filling once stood still for 8 s after two peers were killed, and no log was kept. In simulation, losing two peers in mid-fill does not
do that: the fill took 0.2 s with or without the kills, and at most 2.15 s when they froze or lost power, even beside two that stall.
But 8 s is the longest pause between tries at a gap that no peer could fill, and nothing cut it short when a peer came back. A test
of that failed. A new connection or checkpoint now ends the pause. That this was the pause seen is likely, not shown.
