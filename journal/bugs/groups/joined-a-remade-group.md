# A worker joined a later group of the same name

**How it showed.** A worker whose group was deleted and made again at once joined the new one, was granted every lane, and then stopped. It handled nothing there, but the lanes waited for its silence.

**Cause.** A join named only the group's name. The worker learnt from the result that the group was another, when it already had a session.

**Fix.** From the fourth rules, a join names the topic and the group's id that the worker means, and execution refuses any other. Before the vote, the worker still finds out from the result.

**Test.** `TestAWorkerThatMissesTheDeletionOfItsGroupDoesNotWorkInTheNext` now also checks that the new group grants no lane.

**Cost.** A join has three more fields.

**Found by** the models that reviewed the third release.
