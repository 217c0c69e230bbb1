# A worker that is short of processors asks for less, and blames nobody

## The problem

With the clearing scenario at 20,000 events/s on too few processors, healthy workers lost lanes. I expected the rules for stalled lanes to be the cause.
In one run on a shared machine 1,010 went for silence, and 198 for stalling. Workers also added about 1,800 spares in 12 s.

A profile of the clients' process put a third of its time in opening frames, mostly their signatures. Credit bounds bytes, and a frame held about three events.
So frames queued at the worker for seconds, with its heartbeats among them, and every copy that was read late looked like a slow source.

## Fewer frames

| Option | Result |
|---|---|
| Credit in frames | Not built. A window small enough to matter costs an acknowledgement for every few frames, and slows a distant consumer that is not in trouble |
| Rarer turns whenever frames are thin | Not built. It lengthens every wait on a machine with time to spare |
| The consumer asks for a pause, by how late its timers run | Chosen. It sends nothing more while all is well |

With the pause switched off in `7445cb9`, on 14 processors with a second group catching up, that group caught up in one run of three, and 0, 171 and 209 lanes were lost.
With it the group caught up in all three, and 46, 52 and 53 were lost. The multiple of 16 is a first guess, and was not tuned.

## Silence

I first made silence count more slowly while the broker was delayed. In those runs 0, 0 and 29 lanes were lost, against 15, 170 and 197 before.
But the starved machine is often only the worker's, so I replaced that rule by a flag in the heartbeat. That was a mistake: the flag alone gave
the 46 to 53 above, mostly for silence. Blocks had also become more frequent by then, so the comparison is not clean. Both rules now apply, up to four timeouts together.
A worker that freezes on a busy machine is therefore replaced after as much as 12 s, where it was 3 s. A killed one is replaced as soon as before.

On 8 processors the clearing scenario still misses its goal. `3737678` had a p99 of 3.1 s, 4.1 s and never, and its report counted 1, 4 and 47 lanes lost, none for silence.
They went for stalling or at a handoff's deadline. `a6ce092` had lost 450 to 642, though beside a second cluster. The servers take 5.8 of the 8 processors, and all 510 clients get the rest.

The same work changed [the rules for choosing sources](choosing-sources.md#trimming-the-first-rules).
