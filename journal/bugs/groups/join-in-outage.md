# A join that waited out an outage was executed twice

**How it showed.** A worker joined during an outage of over 10 s. Afterwards, a session that no worker knew took lanes from healthy ones, and kept them still for 3 s. Where it took its member's last place under `max_workers`, `Run` ended with `ErrLimit`.

**Cause.** A worker gave a join up after 10 s by its own clock, and signed another. Requests expire by the brokers' time, which stands still in an outage, so both were executed.

**Fix.** A worker goes on sending the same join until f+1 brokers have told it a time past that join's expiry. Its own estimate of their time would not do, since that runs on while they are frozen. Brokers of the third release do not answer an expired request with their clock, so it asks for their status once the estimate has passed. This needs no vote.

**Tests.** `TestAJoinThatWaitsOutAnOutageMakesOneSession` splits or freezes the brokers. `TestAWorkerThatLeavesWhileItsJoinWaitsOutAnOutageStops` shows that a worker that is told to leave waits no longer than it did.

**Cost.** A join that is never executed is made again after about 12 s, and not 10. A worker that is stopped or killed while its join waits can still leave a session behind, which ends by silence.

**Found by** a tester, a model that did not write the code, on real processes.
