# A lost event at a bound broke the order of several topics, or stopped the lane

**How it showed.** The members voted to reject an order, and then voted it lost. A worker handled two later cancellations before their orders. And a worker with `Until`, as `consume --until` is, never reached its end in one topic if the first event past the end in another was lost.

**Cause.** A lost event has no height, and both places took its zero for one. A worker drops what it has fetched past its grant, and remembers the height of the first such event, with zero for none. So it took the dropped events for finished. At `Until` it remembers the next event's height too, and zero made that event the first of all, though no call would ever get it.

**Fix.** At the end of a grant, a lost event holds the other topics back until the next grant, which the commit up to it brings. At `Until` it holds back nothing, since those offsets are of one moment.

**Tests.** `TestNoTopicOvertakesTheEventsAfterARejectedOneThatIsLost` and `TestAWorkerReachesItsEndThoughTheNextEventOfOneTopicIsLost` fail without the fixes. The first needs a slow call, or the worker takes the events on the two sides of the bound apart.

**Cost.** None.

**Found by** an independent tester of groups over several topics (a model), by reading the merge.
