# A worker of the fourth release waited with no error under retired rules

**How it showed.** On a cluster that followed version 3 of the rules, `consume --group` of d94c1eb printed nothing until it was killed.

**Cause.** Later brokers [pass on no join](../../decisions/upgrades.md#retiring-the-first-three-rules) under the first three rules, and that worker does not look at the rules first.

**Fix.** Only workers dial the presence channel, and that worker gives up once a quorum has refused it there for ten seconds. So brokers refuse that channel under retired rules, with the cause and the remedy. A broker that has yet to catch up only hangs up, since it may not know of an upgrade. On seven real brokers the worker then ended after 10.6 s with "run tallylog cluster upgrade". The same certificate still read and voted.

**Wrong guesses.** It was argued that no fix could exist, since a refusal in the handshake would lock out all users of the certificate. That overlooked the presence channel. A first version admitted workers while the broker was behind, and one that connected then was never told.

**Tests.** `TestAWorkerThatJoinsUnderRetiredRulesIsToldWhyItWaits` failed before. `TestABrokerThatIsBehindTurnsNoWorkerAwayForItsRules` has the exception.

**Cost.** Such a worker used to go on after a vote for version 4. It must now be started again.

**Found by** the model that retired the first three rules.
