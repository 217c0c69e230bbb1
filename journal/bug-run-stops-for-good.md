# `Run` stopped for good on troubles that pass

**How it showed.** A worker stopped after 10 s of wrong clocks, after being cut off for longer than retention, and after 30 s of an outage if its group was newer than its cluster file. It also left within the handoff deadline of that old file.

**Causes and fixes.**

- It took any denial on 2f+1 links for being shut out. Now only the brokers' own refusals count, and not those for dates that hold by its own clock. That is the rule which producers and readers had.
- A source that had removed its old offsets ended it. Retention never passes a group, so that means only that the lane has gone to another worker. It now waits for that news, and joins again.
- It looked its group up once. `Run` and `Hold` now try until their context ends, unless the answer is a refusal. With `Until`, `Run` first gets the present configuration.
- The default of `LeaveTimeout` is read when the worker begins to leave.

**Tests.** `TestAWorkerWaitsOutClocksThatAreBrieflyOutsideTheDatesOfCertificates`, `TestAWorkerThatWasCutOffForLongerThanRetentionJoinsAgain`, `TestAWorkerThatStartsDuringAnOutageWaitsItOut` and `TestALeavingWorkerHasTheGroupsPresentHandoffDeadline`.

**Cost.** A worker that cannot verify the brokers' certificates now waits, as other clients do, and does not stop after 10 s. Speed was not measured.
