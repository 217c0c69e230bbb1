# A liar could give a read's outline any height

**How it showed.** A read that begins in an outage takes what f+1 brokers say alike of its topic. If they were at different heights, it rested on the highest that any of them gave. One liar could so have it end with `ErrHistoryLost` at a recovery that lost nothing. No event or offset depends on that height, so no answer was wrong.

**Cause.** The height must not be below every honest broker's, or a liar could hide a loss. The highest of all is more than that needs.

**Fix.** It is the highest of the f+1 lowest, and answers that come while the client still waits for more count too.

**Test.** `TestACommonOutlineHasNoLiarsHeightOnceEnoughOthersHaveAnswered` fails without the fix.

**What is left.** If a liar is among the only f+1 that answer in time, its height stands, since the others may be the liars. The read then stops needlessly, and can be started again. `TestACommonOutlineHasNoLiarsHeightThoughFewAnswer` is marked.

**Cost.** None.

**Found by** a model that did not write the code, by reading.
