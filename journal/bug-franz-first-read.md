# franz-go failed its first records when the gateway was killed

This bug is open. No fix was tried, and it has no test of its own yet.

**How it showed.** In one run of `tallylab audit --with clocks,kafka --duration 15s --rate 1000 --from 4`, on a crowded machine, franz-go failed 2,401 records at a kill of the gateway, and its next record was then stored. None of the failed ones had been acknowledged. [The check's record](promise-check.md#the-last-runs) has more.

**Cause.** By its source, franz-go does not retry a connection that closes at its first read until a broker has once answered it, unless `AlwaysRetryEOF` is set. Why three gateway processes had acknowledged nothing in 18 s is not known.

**Found by** the audit, run by a model that did not write the code.
