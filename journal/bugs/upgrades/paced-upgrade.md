# The rolling upgrade's load hid a broker that could not catch up

**How it showed.** The test's load stayed five rounds ahead of its workers, and under `-short` it stopped while a broker caught up. So it could not see
[a restarted broker that never does](../disks/restarted-broker-never-catches-up.md).

**Fix.** In the ordinary run, the load now waits for nobody. That passed from both earlier releases on two cores, in 38 s and 112 s.

**What failed.** The run under the race detector keeps both waits, as it had them. Without either, on a crowded machine, this build's brokers executed 5 to 13 s behind.
With only the pacing, on four cores, one stayed unheard for a minute beside brokers of 4f05465. The detector slows only this build, so the likely cause is that the
others set a pace which it cannot keep.

**The slowed broker is open.** It repeated in both of two runs under the detector, on three cores and beside the fifth release, where a broker was 33 s behind after a minute. The simulator then gave one broker of four a slow core, and restarted it under load:

| Times slower | Share of the core used before the restart | Blocks behind, every 10 s for a minute after it |
|---|---|---|
| 10 to 135 | 11% to 97% | At most 2 |
| 150 to 250 | All | At most 65, and then at most 15 |
| 400 | All | 72 to 726, with no trend down |

So there, neither a restart nor an upgrade is the cause. A quorum sets the pace, and nothing slows it for a broker that cannot keep it. `status` names that broker, and `safe-to-stop` refuses. `TestARestartedBrokerCatchesUpOnACoreThatHasLittleToSpare` passes, and `TestABrokerWhoseCoreIsTooSlowForTheOthersPaceIsNotLeftBehind` is marked.

**An attempt that failed.** Followers braked whenever a connected peer was over five blocks behind. These runs are in the simulator, with the core that is 400 times slower.

| Brake | The marked test | Mean wait of an append |
|---|---|---|
| None | Fails | 8 ms |
| 24 ms, always on | Fails | 49 ms |
| 250 ms | Passes | 313 ms |
| 250 ms, always on, as beside a liar that says it is behind | Not run | 500 ms, even with no slow core |

So one member could make every append sixty times slower, and a brake that is small enough to bear does not help. It was dropped.

**Test.** `rolling-upgrade.txtar`.

**Cost.** None in the product.

**Found by** the models that reviewed the third release.
