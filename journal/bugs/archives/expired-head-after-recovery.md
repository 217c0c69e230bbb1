# An expired archive got no head after a recovery

**How it showed.** All of an idle topic's archived steps passed their age and were removed. The cluster was then recovered from a backup that was older than the last step. The archiver said that the archive had no step and that brokers no longer kept any, until a new event came.

**Cause.** A head with no step left keeps the last one's front, to show that this has expired. The recovery had given that step up, and nothing dated the one before.

**Fix.** From the sixth rules, brokers attest the time of a topic's last step with its hash. A head with no step holds if that time is past the age.

**Tests.** `TestAnExpiredArchiveGetsAHeadAfterARecoveryHasGivenUpItsLastStep`.

**Found by** an independent tester of the archives' fixes (a model), on real processes.
