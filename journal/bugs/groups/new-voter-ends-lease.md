# A new voter called every worker silent

**How it showed.** Workers do not call a candidate, so it took them all for silent. Once it had a vote, it said so at once, and answered no heartbeat for up to 2 s. A lease from before a swap and a verdict from after it may share only liars, so a worker that was cut off could lose its lanes while its lease held. With f brokers down, no lease was renewed in those 2 s.

**Cause.** The broker measured silence from before it could be called.

**Fix.** A broker with no vote accuses nobody. A new voter waits out the longest lease before it accuses a worker that it has never heard. One that has called it knows of the change, and counts no leaver's promise.

**Test.** `TestANewVoterWaitsOutTheLeasesThatALeaverMayHaveGiven`.

**Cost.** If a worker dies just before a swap, and f other brokers are down, its lanes move after four session timeouts.

**Found by** a model that did not write the code, by reading.
