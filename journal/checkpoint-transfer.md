# Jumping to a checkpoint

A broker that is far behind takes a checkpoint on the word of f+1 peers. It first copies any chapter that might otherwise be left with one honest copy.

## Which checkpoint a lagging broker may believe

### The problem

The design had a lagging broker take the latest *stable* checkpoint: one whose hash 2f+1 brokers have signed. Take seven brokers, of which two
hostile ones fall silent and one honest one is far behind. The four that are left cannot decide a block without it, and can give it only four
signatures. Nothing ever moves again, with no more than f faults.

### Options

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

### When to jump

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

### Checkpoints that turn over

Brokers write the same checkpoint at different moments, so each offers its newest three, and a peer keeps the one being sent in memory until its
last piece. All pieces come from one peer, since only the whole can be checked and a bad one must have an owner.

### A hash that leaves something out

A bundle's hash does not cover its relay's signature. A liar could fill a gap with the right hash and a bad signature, and the repaired broker would
later look like a forger to whoever pulled from it. So repair checks signatures as intake does, and `forge-repairs` tells that lie.

### A pause of 8 s

Filling once stood still for 8 s after two peers were killed, and no log was kept. In simulation, losing two peers in mid-fill does not
do that: the fill took 0.2 s with or without the kills, and at most 2.15 s when they froze or lost power, even beside two that stall.
But 8 s is the longest pause between tries at a gap that no peer could fill, and nothing cut it short when a peer came back. A test
of that failed. A new connection or checkpoint now ends the pause. That this was the pause seen is likely, not shown.

## A jump must not forget what cannot be had again

### The problem

A broker may jump to a checkpoint that f+1 peers offer. One of those is honest, which proves the checkpoint, and says nothing of how many copies its
chapters have. In a test with four brokers, two jumped on the word of the other two. One bit then flipped in the honest one's chapters, the fourth fell
silent, and an acknowledged event could not be read, though three honest disks held its bytes.

Two more tests failed on the bundles that a jump passes over. After a restart, their segments were freed while a mended chapter pointed into them. And under
load they were never freed: the broker held 65 MiB where its peer held 36, since they went only at a moment with no gap at all.

### Options for the chapters

1. **Want 2f+1 offers.** That strands a broker which the others need for their quorum ([another section](#which-checkpoint-a-lagging-broker-may-believe)).
2. **Keep the skipped blocks, and execute them again if no peer has the chapter.** It needs the older checkpoint, a second machine and pulls of old bundles, all on a
   path that would almost never run. The vote log could not be trimmed meanwhile, so its reserve would have no known size. Not built.
3. **Copy every skipped chapter before jumping.** An empty broker would fetch the index of all history before it could vote. Not built.
4. **Copy only those that may have too few copies.** Each offer names a settled height, and the broker goes by the (f+1)-th highest. It prefers a checkpoint at or
   below that, and then copies nothing. Chosen.

My first version took *stable* for settled. But a full broker writes a checkpoint without its chapter, and so helps to make it stable. With f liars, f full brokers
and f that lag, there was again one honest copy. A test showed it, and a report now says whether its broker lacks chapters.

### Skipped bundles

Each jump now lists the loose bundles that it passed, and they go once no gap is left at or below its height. A start keeps every segment with a loose bundle up to the
height of the highest chapter. That can hold a segment for longer than it need be, and is one line. Recording each adoption on disk would have been exact, and a new format.

### What reading found next

| Fault | Seen as |
|---|---|
| A jump waited behind a checkpoint for whose chapter there was no room, and only a jump could raise the floor | 41 MiB held of 50 MB, with 2 MiB of retention; now 11 |
| A broker that only jumps seldom sees a peer report the same checkpoint, so nothing was stable for it | 45 MiB against 24, in an earlier form of that test |
| A checkpoint was asked only of the quickest f+1 holders | Two liars and one damaged copy failed the attempt |
| A restart forgot known damage, and resumed the scrub past it | The broker said that it lacked nothing |

For the third I first tried the holders that had answered meanwhile. Liars can fail sooner than a distant peer answers, so it now asks every peer.

### Teaching the simulator

It never found these, because its sound brokers hardly ever jumped while holding bundles, and a refill mends most losses before the end of a run. So the new checks run
during the storm. Seeds caught, of those aimed at jumps:

| Bug put back | First try | In the end | What it took |
|---|---|---|---|
| No copy before a jump | 1 of 40 | 5 of 50 | Chapters that cannot be fetched for a while |
| A restart frees adopted bundles | 0 of 40 | 4 of 50 | A kill just as a refill ends, and asking the broker every 40 ms, since it can refill between two looks at 500 ms |
| Any gap holds skipped bundles | 0 of 40 | 8 of 50 | Retention longer than the time between jumps, and 24 s of trouble |
| Old damage to votes forces a rejoin | 9 of 40 | | |

Such a seed cost about 1 s on a busy machine, so one in ten is of this kind.
