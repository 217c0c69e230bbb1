# Released Kafka gateways could not read the new cursors

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** [The fix for forgotten producers](../disks/forgotten-stripe.md) wrote cursors of version 3. The released gateways take those for no cursor, so going back to one, or running one as a standby, could store a retry twice. The other way round, a released cursor whose count had just wrapped at 2^24 made the new gateway answer a retry with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**The cause.** Two flags were added to a cursor that was full.

**The fix.** Cursors are of version 2 again, and both flags are worked out. A cursor may have had a lost forerunner if its own horizon covers its producer's id. A lane whose count is 0 was never written or has just wrapped, so a batch just behind 0 is acknowledged only if it is found in the lane. Version 3 was never released, and is not read.

**Tests.** Those of `appender/released_cursor_test.go` (deleted in eb47632d). With real processes, on a cluster of 9d8c7ae, the gateway was killed and replaced six times, by this build, 4f05465 and 9d8c7ae in turn. Each retry got its true offset.

**Cost.** A gateway that may not read refuses the retry of a batch that ends just at a multiple of 2^24 records.

**Found by** a model that tried to break an earlier fix.
