# A test of the warm heap waited for ever

**Found by** the full CI, once. `TestAHeapOfPointersGetsMoreRoomForGarbageAndGivesItBack` was still waiting for more room after 18 minutes.

**Cause,** by reading, since the stacks show only the wait. The test before it left its `KeepWarm` running, which notices its end up to half a second later and then sets the collector's percentage back to 100. On full cores that can come after the next test's `KeepWarm` has raised it, and that one never sets the same figure again. A server runs only one, so the product is not affected.

**Fix.** Each test waits for its `KeepWarm` to return.
