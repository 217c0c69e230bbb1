# The simulator misjudges a flood that meets an upgrade

About one seed in 2,000 plays `flood-last-results` during an upgrade. Two such seeds failed at `0c8e3c5e`. Both causes are in the simulator, whose code at `d94c1eb` has them too. Neither seed found a lost event or a wrong answer.

## The upgrade waited for a broker that never runs (fixed)

**How it showed.** In seed 701728, the cluster had not upgraded a minute after the storm.

**Cause.** This flood keeps its member's broker down for the whole run, but the simulated admins went without that broker only in floods that use its key. So the vote waited for the broker to say that it had the new build, as it should.

**Fix.** One function now says whether the flooder's broker runs, and both the flood and the upgrade ask it. The seed then upgrades and passes. No test scripts this case.

## A restart resets the meter of what the flooder sent (fixed)

**How it showed.** Seed 701928 said that the flood cost 431,579,853 bytes of disk, against a bound of 67,241,504.

**Cause.** The bound is 64 MiB plus eight times what the member sent, but `judgeWhatIsKept` asks only the broker's current process what it has read. The upgrade restarted that broker at 6.5 s, and the new process read only 16,580 bytes from the member. The disk still held what came before. The cost is the usual one: `d94c1eb` keeps 450,187,865 bytes of this flood in seed 701728, where it does not upgrade.

**Fix.** With the bytes summed over all of the broker's processes, the bound is 898,332,904 and the seed passes. A second model met the same failure, came to the same cause, and made the change. The planted bug `small-writes-take-much-disk` is still caught.

**Found by** the simulator.
