# Slow calls with large events blocked a worker's other lanes

**How it showed.** While 32 calls hung, each with an event of 200 KB, no other lane with such an event got a call.

**Cause.** A worker has 32 slots for lanes whose events are beyond their share of memory, and a lane kept its slot for as long as its call ran.

**Fix.** A call that has run for half a second gives its slot to the next lane. Counting bytes instead of slots would only have moved the limit, and not at all for events of 1 MiB.

**Test.** `TestSlowCallsWithLargeEventsHoldUpNoOtherLane`. `TestOnlySoManyLanesHoldLargeEventsAndSmallOnesPassThem` now holds its first calls for 0.4 s instead of 2 s, and has the same bound.

**Cost.** The events of slow calls are beyond the worker's 64 MiB. No design avoids that: a handler keeps its events until it returns, so past some number of slow calls either memory grows or other lanes stop. `MaxCalls` bounds them, by default to 512 calls, which is about 512 MiB with the largest events. When many calls turn slow at once, a lane with a large event waits half a second for each 32 ahead of it.

**Found by** a tester, a model that did not write the code, on real processes.
