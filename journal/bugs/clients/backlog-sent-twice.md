# After an outage, every source sent the start of a backlog twice

**Found by** a model, in a trace of `BenchmarkUnevenLinks`.

**How it showed.** A worker verified a few events, and then none for 3 s while its sources' links were full.

**Cause.** New sources began at the first unverified event, unless a commit was already waiting. No older source was left to vouch, so at the first commit all of them began again at the committed offset, behind what they had queued.

**Fix.** Just after an outage, a new source begins at the committed offset.

**Test.** `TestAfterAnOutageNoSourceSendsABacklogTwice` counted 5.4 copies, and now counts 3.

**Cost.** A spare that is added in that time first sends what is not committed.
