# `Run` stopped for good on troubles that pass

**How it showed.** A worker stopped after 10 s of wrong clocks, after being cut off for longer than retention, and after 30 s of an outage if its group was newer than its cluster file. It also left within the handoff deadline of that old file.

**Causes and fixes.**

- It took any denial on 2f+1 links for being shut out. Now only the brokers' own refusals count, and not those for dates that hold by its own clock. That is the rule which producers and readers had.
- A source that had removed its old offsets ended it. Retention never passes a group, so that means only that the lane has gone to another worker. It now waits for that news, and joins again.
- It looked its group up once. `Run` and `Hold` now try until their context ends, unless the answer is a refusal. With `Until`, `Run` first gets the present configuration.
- The default of `LeaveTimeout` is read when the worker begins to leave. My first try took it from the client's configuration alone, which on a busy machine was still the old one. It now takes that of the latest join too.

**Tests.** `TestAWorkerWaitsOutClocksThatAreBrieflyOutsideTheDatesOfCertificates`, `TestAWorkerThatWasCutOffForLongerThanRetentionJoinsAgain`, `TestAWorkerThatStartsDuringAnOutageWaitsItOut` and `TestALeavingWorkerHasTheGroupsPresentHandoffDeadline`. `TestAWorkerThatTheBrokersTurnAwayStopsWithTheReason` had put only the brokers' clocks ahead, and so demanded the bug. It now lets a certificate expire by every clock.

**Cost.** A worker that cannot verify the brokers' certificates now waits, as other clients do, and does not stop after 10 s. Speed was not measured.

A second reading of the fix found no fault in it, and its first tests are as strict as they were. It tried no new case.

**Found by** the models that reviewed the third release.
