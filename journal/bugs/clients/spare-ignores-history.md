# `safe-to-stop --spare` left the spare out of its count of whole histories

**How it showed.** Three of seven members were repairing history. The command said that a broker could stop with one fault to spare, though one more would have left too few whole copies to read from.

**Cause.** The spare counted only against the quorum for writes.

**Fix.** It counts against the brokers that hold all kept history too, for a store as for a broker.

**Test.** `TestASpareFaultMustLeaveTheHistoryReadable`.

**Cost.** A rolling restart with `--spare` waits longer for repairs.

**Found by** a tester, a model that did not write the code, on real processes.
