# Four checks failed runs that kept their promises

| Check | How it showed | Cause | The check now |
|---|---|---|---|
| `recovery-is-called-for` | `audit --with backups,holders,restore --from 41017`, on crowded cores | The status was taken 5 s after the brokers were started, when none listened yet | The 5 s count from when every broker takes a connection. The status still gets one try, so it cannot be asked until it agrees |
| `one-owner`, in an errand | `audit --with closing,slow --from 41019`, on crowded cores | The history was read while workers ran, so it lacked the grants that they got afterwards | The workers leave first. Their leaves are judged too, which they were not |
| `one-owner` | `audit --with results,recovery --from 41026` | Epochs jump at a recovery, and a group with no owner then has no move that shows it. The check allowed for that only at a run's first recovery | It goes through every recovery. A lane's epoch must jump at its first grant after one, and at no other |
| The lab's "rogues were not contained" | By reading | An outage of the timetable's own excused nothing. After one from outside, each late lane that a rogue held counted against it, though all lanes were as late | Both kinds of outage are allowed the same time. Within it, and while most other lanes are late, a rogue's lane counts once it is a second later than 95% of them. Outside it every late lane counts, as before |

**What each still catches.** The first two changed only when the facts are gathered, so `TestEachCheckFailsOnADoctoredRecord` and the errands' doctored records stand. `TestEpochsJumpOnceAtEachRecoveryWhetherOrNotItFoundAnOwner` has a missing jump and two needless ones, and the record of seed 41026, which failed on five lanes, now passes. `TestLanesThatAreLateOver15sAfterRoguesStartFailTheRun` and `TestARogueIsBlamedOnlyForMoreThanTheLatenessThatAllLanesShare` cover the last.

**Cost.** The errands `closing` and `ledgers` now delete a group after its worker has left. `remake` still deletes one under a live worker.

## Three of the new checks excused too much

An independent reviewer (a model) found these by reading.

| What passed | The check now | Test that failed before |
|---|---|---|
| A freeze of 3 s was followed by 21 s more with no acknowledgement. The whole silence counted as the timetable's, and excused late lanes for as long again | The timetable answers for at most 5 s past its own outage | `TestAnOutageThatFarOutlastsTheTimetablesExcusesNoLateLanes` |
| Six late lanes in a hundred, as of one worker that is cut off, hid thirty that a rogue held | Lateness counts as shared only while most other lanes are late | `TestAFewLateLanesOfOthersHideNoneOfARoguesHarm` |
| The errand on narrow links ignored a wait in vain for commits, since the history would tell. But a worker's leave now commits the rest first | That wait must succeed | None. It was found on paper |

## The usual latency was taken from a backlog

The time until latency was usual again went by the median second's p99. So a backlog that lasted for half of a run was its own measure, and seemed to be over at once. Seconds whose p99 is a second or more are now left out of that median, and a run with no other second is never usual. `TestABacklogThatLastsForMostOfARunIsNotTakenForUsual` shows it.

**Found by** models, while running the audit and reading the report's code.
