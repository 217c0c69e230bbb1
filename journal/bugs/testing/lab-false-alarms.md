# The lab reported losses and deaths that had not happened

## A read-back that was cut short counted as a loss

**How it showed.** Under overload with `overtime=1s`, `nothing-lost` was reported as broken.

**Cause.** The lab reads back what a group has not handled, and gives up after the overtime without progress. It did not tell the checker, which took all that was not read for lost. Nothing was: with handlers that never return, `d94c1eb` reports the loss at an overtime of 1 ms, and at 20 s matches all 878 events of the same seed. The read of the history of moves could cause a false `fewest-moves` in the same way.

**Fix.** A read that is given up is recorded with its lanes. A doubt that it might have cleared is reported as "not judged", and fails the run. If the cluster says that it has dropped the events, the promise is still broken.

**Test.** `TestAReadThatWasCutShortLeavesOnlyItsOwnPromiseAndLanesUnjudged`, `TestRepeatsAreNotJudgedWithoutTheMovesUnlessTheOwnerHandedOver`, `TestOnlyAReadThatWasGivenUpLeavesItsLanesInDoubt` and `TestARunWhoseBacklogWasNotReadToItsEndIsNotJudgedAndFails`.

## Relays that stopped after the run counted as dead

**How it showed.** On several machines, a report said that relays had died after the end, with "stopped" as their last words.

**Cause.** A host keeps its servers up until it hears that the groups have drained. One that asks after the brokers have gone waits for up to two overtimes. If the next run begins meanwhile, its servers hear another run's timekeeper, and stop in good order. Holding the relays' host up and starting the next timekeeper gave that report at `d94c1eb`. The records of the first sighting were not at hand.

**Fix.** After the end, a server that exits with 0 has not died, and another run's timekeeper only ends the wait. A crash after the end still counts. Hosts now also linger after a backlog has been read, so that fewer miss the news.

**Test.** `TestAServerThatStopsInGoodOrderAfterTheRunHasNotDied` and `TestAnotherRunsTimekeeperIsAFailureOnlyBeforeTheEnd`.

**Found by** models, while measuring.
