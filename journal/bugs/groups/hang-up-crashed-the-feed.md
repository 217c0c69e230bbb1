# A consumer that hung up could crash its server

**How it showed.** In the simulator's lasting overload, with the ration turned off, a store divided by zero at seed 1. No release has this bug.

**Cause.** Since `294001db`, a closed connection leaves the line of those that wait for their member's share. It stayed marked as being in that line. If one of its reads then came back empty from the spools, the next read was sized by dividing the share among the line, which could be empty.

**Fix.** Closing clears the marks of both lines.

**Test.** `TestAThrottledConsumerMayHangUpWhileSpoolsAreSearched`.

**Cost.** None.

**Found by** a model, while it compared [ways for appends to give way](../../decisions/appends-give-way.md).
