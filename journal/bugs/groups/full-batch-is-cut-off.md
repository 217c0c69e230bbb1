# After a burst or a pause, honest workers are cut off in a full batch

**How it showed.** Four members each ran a Go worker with the default settings, on real processes. Its handler took 20 ms an event, so its usual calls were short. Each figure is one run.

| What happened to one lane | Longest wait at `00f8e015` | Under the seventh rules | Calls cut off, then and now |
|---|---|---|---|
| It got 1,000 events at once | 21 s | 51 s | 0 and 3 |
| It was paused for 20 s, at about 19 events a second | 27 s | 46 s | 0 and 3 |

No event was lost or skipped, and no member was held back. Each call that is cut off has done several seconds of work, which is done again.

**Cause.** A call gets up to 1,024 events, and a worker [shortens its batches](long-batches-never-commit.md) only after it has been cut off itself. One late lane used to have eight stall ages, and now has one. So each owner in turn begins a full batch, and loses the lane before it can commit any.

**It is open.** The changelog's step now speaks of a full batch. These were weighed by argument.

| Option | Its cost |
|---|---|
| Limit batches by the pace that the worker has seen | A handler that becomes slow whatever its batch, as when its database does, is held to small batches just when it needs large ones |
| Begin every lane at one event, and double | It takes ten calls to reach a full batch, and a handler that is slow to start is late by then |
| Give a lane with a backlog eight stall ages for its first commit | Each hostile owner would have them too |

**An attempt that was withdrawn.** The commit "Size a worker's batches by the best pace that its handler has shown" limited batches to what the best call ever would do in an eighth of the stall age. In made-up time the burst took 20.1 s with no call cut off, where it took 54.6 s with three. But a tester showed that it holds a handler with a long fixed time at tiny batches, if that was once quicker. These are single runs of `consume --exec` on 5,000 events:

| First call, and later ones | Without it | With it | With a call of one event after two slow ones |
|---|---|---|---|
| 0.1 s, and 0.7 s | 6.5 s | 133 events in 23 s | 13.7 s |
| At once, and 1 s | 9.2 s | 1,180 events in 23 s | 15.3 s |
| Always 1 s | 9.2 s | 18.2 s | 18.3 s |

Only a call with fewer events can tell a fixed time from slow events. The last column's design is the one to build on, for each lane, and as one rule with the limit after a cut. One quick call still defeats it.

**Tests.** `TestNoCallOfDefaultWorkersIsCutOffAfterABurst` and `TestAWorkerThatKnowsItsPaceBeginsNoCallThatOutlastsTheStallAge` are marked.

**Found by** a tester, a model that did not write the code.
