# No limited certificate could name a member's own group

**How it showed.** `cert issue --groups b1/fraud` was refused as a bad name, while a join said that the certificate lacked `group:b1/fraud`.

**Cause.** A limit's name was checked as that of a voted group, which has no slash.

**Fix.** From version 6 of the rules, a group's limit may start with a member's name and a slash. Brokers must agree on every certificate, so earlier rules still refuse it.

**Tests.** `TestALimitCanNameAnOwnGroupFromTheSixthRules`.

**Cost.** Its holder needs a cluster file from after that vote.

**Found by** an independent tester of reads (a model), on real processes.
