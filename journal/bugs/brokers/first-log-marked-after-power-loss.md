# A power loss just after a first start marked a sound log

**How it showed.** In a simulated blackout a third of a second after founding, a broker came back and distrusted its vote log. With f others faulty, no quorum was left to order its rejoin.

**Cause.** An empty log is taken for a second one if a block holds an earlier report of its broker, with a height above 0. But a broker that follows without voting syncs its decisions late, so it could sign such a report and still come back empty.

**Fix.** Reports give height 0 until the log has synced a record, and that sync is hurried. `TestAPowerLossJustAfterAFirstStartMarksNoLog` failed first.

**Found by** the simulator.
