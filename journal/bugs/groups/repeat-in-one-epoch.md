# A batch that had succeeded came again in the same epoch

**How it showed.** Of four brokers, one said that it lacked a lane's events past offset 6, and the worker lost its feed from two others for 5 s. The handler emitted a running total, which it started afresh at each grant. Ten payments were stored as a total of 19, and neither `OnLoss` nor `OnGrant` had been called.

**Cause.** No commit may divide a call that has results. In three cases the worker could not commit a call, and quietly handled its events again:

- Vouchers ended inside the call.
- The results no longer fitted a batch, since their topic had become private or gained readers.
- The call had more unreadable events than one commit lists.

That kept each result once, but broke the promise that a call follows on from the last. A handler may keep state for an epoch.

**Fix.** Only a new epoch takes a lane back (`Lane.giveUp`). The worker discards the results, releases the lane at the start of their first call, and so calls `OnLoss`. A release that nobody asked for costs its member nothing, and the lane usually comes straight back.

- For vouchers, it first asks again for half a stall age, since a source may only be away for a moment. It remembers where they ended, and no call of its next epoch goes across that offset. Otherwise a lasting gap would have it release the lane for ever.
- Results that have outgrown a batch are given up at once.
- A call is cut to 256 unreadable events before it is made, so the third case is gone.

A call whose `Emit` failed remains the one repeat, and its handler has been told.

**A regression, which lost results.** The first form of this fix left the lane in the commit whose vouchers had fallen short. With its results gone, nothing kept that commit from dividing the call, so it passed the vouched events with no results. It raced with the release, which usually won and so fenced it. An independent tester (a model) ran a liar beside feeds that were cut at random, and 946 payments had 945 results. A commit now never passes what its lane has finished. `TestNoEventIsCommittedOnceItsResultsAreGivenUp` delays the release, and failed before. The other tests gave no vouchers, so the brokers refused that commit unnoticed. No release had this fault.

**Where else it was looked for.** `consume --exec` and the settlement example use the same worker, keep no state between calls, and return every failure of `Emit`. A `Holder` cannot emit, and its stream goes back only when its caller asks. `Lane.Rewind` never goes below what is finished.

**Tests.** `TestResultsWaitOutVouchersThatFallShortForAMoment` and `TestACallThatNoVouchersCoverIsMadeAgainInPartsInANewEpoch` replace `TestACallThatNoVouchersCoverIsMadeAgainInParts`, which demanded the repeat. `TestResultsThatOutgrowTheirBatchAreMadeAgain` and `TestACallWithResultsAndManyUnreadableEventsIsMadeOnce` cover the others. All four fail without the fix. Every worker of the `worker` package's rig now fails its test if it steps back. On real processes, the case above now stores 10.

**Cost.** A lane that meets a lasting gap waits half a stall age longer, and a flood of unreadable events comes in calls of 256.

**Found by** a tester, a model that did not write the code, on real processes.
