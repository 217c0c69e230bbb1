# A new group's lag leaves out up to a minute

**How it showed.** A group that was made 15 s after its events showed a lag of 1.8 s.

**Cause.** The state keeps no event's date. A new group dates its backlog by the checkpoints that followed the events, and by the present if none has.

**Why it is open.** An exact lag needs a date for each lane in each of retention's marks, which would about double those. A date for each topic would be right only for its last event. No fix was tried. Only the figure that is shown is wrong, and only until the backlog is committed.

**Tests.** The marked `TestANewGroupsLagCountsTheTimeSinceTheLastCheckpoint`.

**Found by** an independent tester of groups (a model), on real processes.
