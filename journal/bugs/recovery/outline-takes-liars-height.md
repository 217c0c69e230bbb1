# A liar could give a read's outline any height

**How it showed.** A read that begins in an outage takes what f+1 brokers say alike of its topic. If they were at different heights, it rested on the highest that any of them gave. One liar could so have it end with `ErrHistoryLost` at a recovery that lost nothing.

**Cause.** The height must not be below every honest broker's, or a liar could hide a loss. The highest of all is more than that needs.

**Fix.** It is the highest of the f+1 lowest, and answers that come while the client still waits for more count too.

**Test.** `TestACommonOutlineHasNoLiarsHeightOnceEnoughOthersHaveAnswered` fails without the fix.

## A liar among the only f+1

**How it showed.** If a liar was among the only f+1 that answered in time, its height stood, since the others might be the liars. The read then said that history was lost, which is a wrong answer. A read that learnt of a split in an outage did the same.

**Fix.** No height can be trusted there, so such an outline is compared. Its height now only says when that is needed. After a recovery that cuts below it, the reader asks the new era for the topic's outline, and goes on if the name has the same id, lanes and births. Each lane must also have reached the outline's start by the cut, or new events would lie below it.

To lower the height as more brokers answer lost on paper: the silent ones may first answer in the new era, where heights say nothing of the old.

**Tests.** `TestALiarsHeightInAnOutlineStopsNoReadAtARecoveryThatLostNothing` fails without the fix, and `TestALiarsHeightInAnOutlineHidesNoLoss` guards the other side. They replace the marked `TestACommonOutlineHasNoLiarsHeightThoughFewAnswer`, which asked for the lower of two heights. With that, a liar could hide a loss by naming a low one.

**Cost.** Up to two queries at such a recovery. If the brokers do not answer those in 10 s, the read still ends, and says that they did not.

**Found by** a model that did not write the code, by reading.
