# The lab never judged the time to get level

**How it showed.** A run whose group took 19 s to be usual after an outage passed, though the goal is 10 s. In `brief-day.toml` and `worst.toml`, healthy workers could also expire without failing the run.

**Cause.** The report printed that time and compared it with nothing. Both scenarios set `outside_faults`, the second through its base, though all their faults are in their timetables.

**Fix.** A scenario states its goal as `level_within`, and each upset that a group takes longer to get over is a problem. The two scenarios have goals of 10 and 20 s, and no outside faults. Neither has been played since.

**Test.** `TestEachUpsetIsHeldToTheScenariosGoal`.

**Cost.** A later upset is no excuse. So in `worst.toml`, a group that is still behind from the rush when the deploy begins must get level during the deploy. The goals of `ramp-liars.toml`, for the rate of delivery and the group's lag, are still read by hand.

**Found by** a model that reviewed the last release's checks.
