# Slow calls with large events blocked a worker's other lanes

**How it showed.** While 32 calls hung, each with an event of 200 KB, no other lane with such an event got a call.

**Cause.** A worker has 32 slots for lanes whose events are beyond their share of memory, and a lane kept its slot for as long as its call ran.

**Fix.** A call that has run for 3 s gives its slot to the next lane, as long as such calls hold at most 32 MiB. So it now takes about 200 hung calls of that size, or 64 of the largest, to stop the others.

**An attempt that lost.** A call gave its slot up after half a second, with no bound on bytes. A worker could then hold 512 MiB, and `TestOnlySoManyLanesHoldLargeEventsAndSmallOnesPassThem` failed as it stood. It holds its calls for just over 2 s, so the wait must be longer than that.

**What no fix can change.** A handler keeps its events until it returns, so past some number of slow calls either memory grows or other lanes stop. The bound on memory was kept, and `TestSlowCallsHoldAtMost64MiB` tests it. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise).

**Tests.** `TestSlowCallsWithLargeEventsHoldUpNoOtherLane` and `TestSlowCallsHoldAtMost64MiB`.

**Cost.** A worker can hold 32 MiB more. When many calls turn slow at once, a lane with a large event waits 3 s for each 32 ahead of it.

**Found by** a tester, a model that did not write the code, on real processes.

**Still open.** `TestSlowCallsThatFillAWorkersMemoryHoldUpNoOtherLane` is marked for it. That test wants 70 calls of a megabyte at once, and `TestSlowCallsHoldAtMost64MiB` forbids them in the same run, so both cannot pass.

## An argument that no fix can exist

A call is given its events in memory, and Go cannot end a call or take them back. So n hung calls with the largest events hold n megabytes, and one more call needs one more. Any bound on a worker's memory below its lanes times the largest event is therefore reached by some number of hung calls, and the next lane must wait or be refused. With no bound, a writer who can make calls hang can end the process, and every lane with it. Refusing the lane is what happens when another worker has room: `TestLanesThatSlowCallsHoldUpGoToAWorkerWithRoom` shows that it moves there. Only the size of the bound is a choice.

An independent reviewer (a model) broke this: on paper, the bound is a constant, and large events could be handed over in mapped files, which the kernel can page out under a hung call. So it is open.
