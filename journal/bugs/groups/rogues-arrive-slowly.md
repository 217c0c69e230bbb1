# Rogues that arrive slowly are contained late

**How it showed.** `rogue-workers.toml` on three cores, cut to 128 lanes, 39 honest workers and 400 events/s, contained its 80 rogues after 19 to 22 s, where 15 are allowed. Builds from before [crowds waited their turn](../../decisions/crowds.md) took 10 to 13 s.

**Cause.** The judge had not changed. On those full cores the rogues' handshakes now took their turns, so they joined over 4 to 20 s, where they had needed 2. A rogue could always have chosen that. `0b27131f`, with rogues that start over 10 s, took 21.2 s. Two things then add up.

1. A member is held back only once it has lost lanes. Until then it gains lanes with each join, and gets some of those that the other hostile member loses. Each has a fresh clock. The rule for storms of joins made that worse, since it gives newcomers the rest of their share later.
2. The cut scenario has a third of the events in each lane, so a dripping rogue does two thirds of a lane's work, and not a fifth. Such a lane needs 14 s to reach the stall age.

**Fix, of the first.** Under the eighth rules, a member gains no lane while most of its lanes' clocks are half run. That is no penalty, and ends with the lateness.

| In the model, with 512 lanes and three seeds: seconds until contained | Rogues arrive in 0.5 s | In 20 s |
|---|---|---|
| Without the rule for storms, in an earlier form of the test | 7.8 to 8.1 | 12 to 14 |
| With it | 9.5 to 11.5 | 12.5 to 13.5 |
| With the fix too | 7.5 to 7.6 | 10 to 10.6 |

On real processes, the cut scenario at 1,250 events/s, which gives each lane its usual rate, then took 12.4 s in one run, whose rogues needed 11 s to join. On more cores it took 8.8 s.

**A wrong first form** set such a member aside like one that is held back, which raises the others' ceiling. Beside a slow worker, the ceiling then rose and fell with each commit, and lanes went back to it. `TestAWorkerWhoseTimersAreLateLosesLanesOnlyForItsLoad` failed in 18 seeds of 20. The model's figures are the same in both forms, and the slower run on real processes was of the first.

**What remains.** The second is open. In the model those rogues last 16 s if they arrive at once, and up to 22 s otherwise, with or without the fix. Their lanes' delays stay within [the bound](../../../docs/groups.md#stalling-and-flapping). A judge that went by how fast a lane ages would take lanes from honest workers in every burst.

**Tests.** `TestRoguesGainLittleByArrivingInAStormOrOneByOne`, and the marked `TestRoguesThatDoTwoThirdsOfTheWorkAreContainedInTime`.

**Found by** the author of [the warning before a stall](../../decisions/warning-before-a-stall.md).
