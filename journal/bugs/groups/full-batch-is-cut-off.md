# After a burst or a pause, honest workers were cut off in a full batch

**How it showed.** Four members each ran a Go worker with the default settings, on real processes. Its handler took 20 ms an event, so its usual calls were short. Each figure is one run.

| What happened to one lane | Longest wait at `00f8e015` | Under the seventh rules | Calls cut off, then and now |
|---|---|---|---|
| It got 1,000 events at once | 21 s | 51 s | 0 and 3 |
| It was paused for 20 s, at about 19 events a second | 27 s | 46 s | 0 and 3 |

No event was lost or skipped, and no member was held back. Each call that is cut off has done several seconds of work, which is done again.

**Cause.** A call got up to 1,024 events, and a worker [shortened its batches](long-batches-never-commit.md) only after it had been cut off itself. One late lane used to have eight stall ages, and now has one. So each owner in turn began a full batch, and lost the lane before it could commit any.

**What was weighed at first,** by argument:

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

Only a call of another size can tell a fixed time from slow events.

**Fix.** Each lane keeps its last call, and the one before that of at least twice or at most half its size (`sdk/batchsize`). The line through the two gives a fixed time and a time for each event. The next call gets as many events as add an eighth of the stall age, which fits in the fifth that a handover has. Beside a long fixed time they may add twice that time, up to half the stall age. No best call is remembered, so one quick call misleads only the next. While the limit holds calls down, the second and then every eighth has an eighth of the size, which costs nothing where events are slow. A limit grows up to eightfold in a call, and at once to whatever the last call's pace proves safe. A new lane starts from the worker's latest limit, and a new worker from 32 events. A cut starts the same rule again from one event.

| Case | Before | Now |
|---|---|---|
| The burst, in made-up time | 54.6 s, and three calls cut off | 20.1 s and none, also for workers that have had no event |
| Events in nine calls on a backlog, for the three handlers above, by a model | 9,216 | 6,398, 6,866 and 6,434, and full batches from then on |

On real processes, `consume --exec` took 10,000 events in 14.2, 19.7 and 21.0 s with those three handlers, in one run each. That was 20, 20 and 21 calls, where its credit allows 17.

**A wrong first try.** I let any two calls raise the limit eightfold. With times that vary by half either way, 30 slow events and 60 quick ones then passed for a fixed time, and one call in 1,000 took 7 s. Growth is now at most twice the ratio of the two sizes, and the probe went from a quarter to an eighth. The longest call is 2.3 s.

**A second, which an eased test hid.** After a cut, one event that took 1 ms raised the next call to 625 events, where the old rule gave two. `TestBatchesGrowAgainThoughCallsAreNoLongerAsQuickAsTheQuickest` would have shown that, but its quick call had been made slow. So a handler that passes over half of its events and takes 0.5 s for the others was cut off in 108 calls of 1,000, by a model (`TestQuickEventsAmongSlowOnesDoNotHaveAWorkerCutOffAgain`). A worker that has been cut off now only doubles its limits, as it did before, and has no such cut. It takes ten calls to return to full batches. The test has its quick call back.

**Cost.** A handler with a long fixed time takes three or four more calls to reach full batches. One that turns slow between one call and the next is still cut off once, and so is a new worker whose first 32 events outlast the stall age.

**Tests.** `TestNoCallOfDefaultWorkersIsCutOffAfterABurst` and `TestAWorkerThatKnowsItsPaceBeginsNoCallThatOutlastsTheStallAge` failed before. `TestAHandlerWithALongFixedTimeSoonGetsFullBatches` has the tester's cases. The two older tests of sizes keep their scenarios, with the new limits: events of 0.1 s settle at 6 a call and not 32, and those of seconds at one and not two.

**Found by** a tester, a model that did not write the code.
