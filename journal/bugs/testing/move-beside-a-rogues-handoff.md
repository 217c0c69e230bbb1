# One move between old workers had no cause that the lab could see

**How it showed.** A small `brief-day.toml`, with 20 workers and 128 lanes, broke `fewest-moves` in one run of three. One lane went from a worker with eight to a colleague with five. That was 0.8 s after a third worker had joined, and while idle rogues' lanes were waiting out their handoff deadline. Nothing was lost or repeated.

**Likely cause.** A build that logged each change of plan showed two things, in a run that passed. A lane that waits for a rogue counts as its next owner's. And when it is then taken for stalling, it is dealt out afresh, to whoever has the fewest. So a newcomer may get the lanes that an old worker was waiting for, and that worker one from a colleague. That makes no more moves than if the newcomer had taken the colleague's, but the lab allows a join to explain only moves to the newcomer.

**Why it is open.** The failing run's plans were not recorded, so this is not proved, and the check was not loosened on a guess. It has no test.

**Found by** a model that was trying the lab's report.
