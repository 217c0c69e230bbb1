# A new group's lag left out up to a minute

**How it showed.** A group that was made 15 s after its events showed a lag of 1.8 s.

**Cause.** The state keeps no event's date. A new group dated its backlog by the checkpoints that followed the events, and by the present if none had.

**Fix.** Under the sixth rules, a topic notes its lanes' ends in each second in which they grew. It keeps 24 such notes, spread by their age, and a new group dates its backlog by those too. Its lag is then right to a second after a few bursts. Under steady traffic it is an estimate that errs low, like that of any group which is far behind, and was within a quarter of the truth at each start that the test tries.

A date for each lane in each checkpoint's mark was rejected on paper. It would double the marks, and be wrong for a group that starts between two.

**Tests.** `TestANewGroupsLagCountsTheTimeSinceTheLastCheckpoint` and `TestANewGroupsLagIsNearItsFirstEventsAgeWhereverItStarts` fail without the fix.

**Cost.** A snapshot grows by up to about 120 bytes a lane.

**Found by** an independent tester of groups (a model), on real processes.
