# Two hostile participants could have every topic's appends rationed

**How it showed.** Four brokers carried 2,000 events/s to a group that was level. Two participants worked in a second voted group, had brokers owe them events, and committed nothing. Within 10 s appends to every topic fell to between 3 and 5% of that, in three runs of four. One participant alone changed nothing. No release had [the ration](../../decisions/appends-give-way.md).

**Cause.** A ration begins once the late lanes of over f members lose ground. That counted participants, of whom any number may be hostile. The choice of history that is repaired first counted them likewise.

**Fix.** Both go by `Commits.Served`, which now has only voters' lanes.

**Test.** `TestParticipantsLanesBringNoRationAbout`.

**Cost.** A group in which only participants work gets no help from a ration.

**Found by** a model that tested the core and wrote none of the code, on real processes.
