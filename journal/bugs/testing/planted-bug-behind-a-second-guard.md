# A second guard hid a planted bug from the simulator

**How it showed.** In a run of all planted bugs, `half-pace-counts-as-flooded` passed all 19 of its seeds unseen.

**Cause.** The sixth rules also ask whether a lane gets more events than most, and the simulator's half-paced lane does not. So the planted bug alone no longer lets its owner keep it. With that guard removed too, seed 919 fails `fair-lanes`, which shows that the check still works.

**Fix.** The entry now names `TestFloodingAFewLanesOfOtherMembersIsNoCover`, one of seven tests of the stall rules that the planted bug fails. The product was sound, so the fix costs nothing.

**A second case.** `secret-outlives-its-readers` passed 487 seeds. By a reading of the code, brokers turn back an event that is sealed for former readers, and the writer then draws a new secret anyway. No run has confirmed that cause. That entry now names `TestAChangeOfReadersClosesLaterEventsEvenToAKeptSecret`, which it fails.

**Found by** the model that ran the long checks.
