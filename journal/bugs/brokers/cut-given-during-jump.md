# A cut that was given while clocks were ahead later changed

**How it showed.** All brokers' clocks were a minute ahead for 3 s. A read and a wait for a time 15 s away ended at once, and the same cut later had more events.

**Cause.** A cut waited only for block time. Once that came back, it ran through the moment, and the cut moved there.

**Fix.** `Cut` also waits for its own machine's clock. If that is as wrong as a quorum's, nothing can tell the jump from an outage.

**Tests.** `TestACutIsNotGivenEarlyWhileBrokersClocksAreBrieflyAhead` fails without the fix, and the tester's case passes.

**Cost.** A machine whose clock is slow waits that much longer for a cut, or is told that it is still to come.

**Found by** an independent tester of the core (a model), on real processes.
