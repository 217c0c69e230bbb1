# After a burst or a pause, honest workers are cut off in a full batch

**How it showed.** Four members each ran a Go worker with the default settings, on real processes. Its handler took 20 ms an event, so its usual calls were short. Each figure is one run.

| What happened to one lane | Longest wait at `00f8e015` | Under the seventh rules | Calls cut off, then and now |
|---|---|---|---|
| It got 1,000 events at once | 21 s | 51 s | 0 and 3 |
| It was paused for 20 s, at about 19 events a second | 27 s | 46 s | 0 and 3 |

No event was lost or skipped, and no member was held back. Each call that is cut off has done several seconds of work, which is done again.

**Cause.** A call gets up to 1,024 events, and a worker [shortens its batches](long-batches-never-commit.md) only after it has been cut off itself. One late lane used to have eight stall ages, and now has one. So each owner in turn begins a full batch, and loses the lane before it can commit any.

**Fix.** A worker limits its batches to what its handler's best call ever would do in an eighth of the stall age, which is within the time for a handoff (`batchSizes.pace`). The limit never falls, and it doubles whenever events become a quarter cheaper, so a handler that is slow whatever its batch reaches full ones. In made-up time, the burst above takes 20.1 s with no call cut off, where it took 54.6 s with three. This adds a feedback rule, and removes none.

**What remains.** A worker that has finished no call knows no pace. A handler whose events were always slow keeps its small batches if its calls later gain a long fixed time.

These were weighed by argument.

| Option | Its cost |
|---|---|
| Limit batches by the pace that the worker has lately seen | A handler that becomes slow whatever its batch, as when its database does, is held to small batches just when it needs large ones |
| Begin every lane at one event, and double | It takes ten calls to reach a full batch, and a handler that is slow to start is late by then |
| Give a lane with a backlog eight stall ages for its first commit | Each hostile owner would have them too |

**Tests.** `TestNoCallOfDefaultWorkersIsCutOffAfterABurst`, `TestAWorkerThatKnowsItsPaceBeginsNoCallThatOutlastsTheStallAge` and `TestAWorkersPaceLimitsOnlyBatchesWhoseEventsTakeTheTime`.

**Found by** a tester, a model that did not write the code.
