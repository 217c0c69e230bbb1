# One alert was missing, and another was false

**How it showed.** A member with stores and no standalone relay failed `status --check`, but no alert fired. `TallylogLeaderFlapping` fired when a disk was replaced in a cluster whose term was over 20.

**Causes.** Only the command looked at relays. A broker with an empty disk showed term 0, and then the cluster's.

**Fixes.** Where members have stores, a broker's monitor also asks which relays are open, and counts those that are missing. `ProblemRelay` names the kind. `tallylog_term` is left out until the broker votes.

**Tests.** `TestAMemberWithStoresAndNoRelayIsAProblemAtEveryBroker` and `TestABrokerShowsNoTermUntilItVotes`. Both of the tester's scripts pass.

**Cost.** A member that runs stores without a relay on purpose now sets off `TallylogProblem`.

The same tester found [two troubles that no account of health showed](ready-with-hung-disk.md).

**Found by** an independent tester of the operator's tools (a model), on real processes.

**A flaky test.** The case "two dead stores" of `TestEveryAccountOfHealthIsTheSameAndTrue` once lacked `TallylogRelaySlow` under the race detector. It took a long trip for a sign that its append had reached the relay, but an idle relay's empty bundle waits too. If that had waited for 2 s, the test read the metrics before any bytes were outstanding. Delaying the append until then gave the same failure. The test now waits for both figures, in the very metrics that it hands to Prometheus. The alert was right.
