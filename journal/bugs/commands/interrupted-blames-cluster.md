# A command that was stopped by a signal blamed the cluster

**How it showed.** `produce` got SIGTERM while it waited to open its session, or for room in its buffer. It exited with 3 and said "the cluster did not answer" or "refused: context canceled", where the manual promises 1. `status`, `doctor`, `topic list` and most other commands did the same while they waited for an answer.

**Cause.** The client refuses a call whose context has ended, and the commands took every refusal for the cluster's.

**Fix.** One place turns a refusal that a signal caused into "interrupted" and exit code 1, and `produce` names the last line that it appended. A write whose outcome is unknown still gives 4. A signal that comes once every line is acknowledged still gives 0.

**Tests.** `TestACommandThatIsInterruptedAsItWaitsDoesNotBlameTheCluster` and `TestProduceSaysHowFarItGotIfInterruptedWithAFullBuffer`.

**Cost.** None.

**Found by** a tester, a model that did not write the code, on real processes.
