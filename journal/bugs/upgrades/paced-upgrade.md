# The rolling upgrade's load hid a broker that could not catch up

**How it showed.** The test's load stayed five rounds ahead of its workers, and under `-short` it stopped while a broker caught up. So it could not see
[a restarted broker that never does](../disks/restarted-broker-never-catches-up.md).

**Fix.** In the ordinary run, the load now waits for nobody. That passed from both earlier releases on two cores, in 38 s and 112 s.

**What failed.** The run under the race detector keeps both waits, as it had them. Without either, on a crowded machine, this build's brokers executed 5 to 13 s behind.
With only the pacing, on four cores, one stayed unheard for a minute beside brokers of 4f05465. The detector slows only this build, so the likely cause is that the
others set a pace which it cannot keep. That was not traced further.

**Test.** `rolling-upgrade.txtar`.

**Cost.** None in the product.

**Found by** the models that reviewed the third release.
