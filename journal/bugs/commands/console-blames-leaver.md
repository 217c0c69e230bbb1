# The console blamed a worker that had left, and misjudged idle and paused groups

**How it showed.** In three ways.

- A lane "fell behind with" a worker that had handed it over before the event was appended.
- A group with no workers and a growing backlog was "Healthy" until its stall age, which may be minutes.
- The advice for a pause by vote was `group resume`, which does nothing to one.

**Causes.** The console looks once a second, and named the last owner whenever the oldest event was older than the look that showed the change. It judged groups with code of its own, and could not tell the two kinds of pause apart.

**Fixes.** An earlier owner is named only if it was seen to be late with the lane, and only while an event from then is uncommitted. `GroupInfo.State` is the one verdict on a group, for the commands and the console, and a lane says whether a vote paused it. `group pause` had guessed that from nobody asking, and now uses the same field.

| Option | Why not |
|---|---|
| Name whoever held the lane at any time in the wait | A worker that left in good order, with one event of a moment's age, would be named for an hour without workers |
| Date each handoff by the ledger | It is read apart from the lanes, and can be seconds behind or fail |
| Call a group late only when the brokers' status does | That leaves out own groups, and the waits through an outage or before the group began, so red lanes would stand under "Healthy". The console names every group that `status` does, and those too |
| Have `status --check` fail for a group with no workers | A job's group has none between its runs |

**Tests.** `TestNobodyIsNamedForAWaitThatBeganAfterItsTime`, `TestALaneSaysWhetherAVotePausedIt` and `TestAGroupWithNoWorkersOrAVotedPauseOrAnEndIsCalledSoInABrowser`.

**Cost.** A worker that loses a lane within a second of being late may go unnamed. The list of moves still has it.
