# `recover apply` said that the cluster ran before it could outlive a restart

**How it showed.** Four brokers on restored folders were recovered, and killed as soon as `apply` had said that the cluster was running again. In 4 of 6 runs they came back marked, and the admins had to sign a second plan. No event was lost.

**Cause.** `apply` waited for one ordered read. Marked brokers order that by leave of the plan, which they keep in memory alone. Each clears its mark later, once its own rejoin is ordered and synced. Its status did not show the difference.

**Fix.** A broker's status says whether its disk is marked, and `apply` also waits until 2f+1 brokers vote with unmarked disks. If its time runs out first, it exits with 4 and says to restart none yet. Voting and execution are unchanged.

**Test.** `TestApplyReturnsOnlyOnceAQuorumsDisksAreUnmarked`.

**Cost.** `apply` returns a little later, and it must reach 2f+1 brokers that have caught up. A broker of an earlier release does not report its mark, so it counts as soon as it votes, and a hostile one can say what it likes. No attempt failed.

**Found by** a tester, a model that did not write the code, on real processes.
