# `group wait` gave up in an outage

**How it showed.** Its help says that it waits as long as it takes. When two of four brokers were paused for 35 s, it exited with 3.

**Cause.** `AwaitCommitted` returned the first description that failed, and one with no deadline has 30 s.

**Fix.** It asks again for as long as the failure is only a want of an answer. The command does so for its first questions too, unless it has `--timeout`, and says that it waits. `consume --until-end` still ends after `--timeout` without an answer, as its help says.

**Test.** `TestAWaitForCommitsOutlastsAnOutage`.

**Cost.** A program that relied on the failure must give a deadline.

**Found by** an independent tester (a model), on real processes.
