# An event could be dated before it was sent

**How it showed.** Events were dated up to 150 ms early across sites, and up to a second under a lying leader. So a payment that was sent after midnight could fall before the day's cut.

**Cause.** Block time followed stopwatches, which stop a second after a block, and was pulled forward only to the lowest of a quorum's calendars. That is an old report's, or a liar's.

**Fix.** Under the sixth rules a block's date goes on to what f+1 calendars have reached, if that is within a second. So many honest brokers had each of its events when they reported. This *lead* is kept apart, so that the next block does not build on it.

**What did not work.** The lead was first 5 s. An independent tester showed that three fast clocks of seven then dated every event 3.9 s late.

**What is open.** If block time is over a second behind, events are dated early until it is corrected. A lying leader can do that until it is replaced, and [a slow clock](slow-clock-holds-dates.md) for longer.

Across sites the fix does not hold at all, since an eager bundle is ordered by reports that may be older than it. I had missed that, and took the audit's allowance of 150 ms away. One run then found an event dated 2 ms early, so the allowance is back. An untried remedy is to date such a block by its leader's report, which would let a lying leader date events late.

**Tests.** `TestALateLeaderAndLiarsCannotDateABlockBeforeItsHonestReports` fails without the fix, and `TestLiarsAndOneFastClockCannotGoOnPushingBlockTime` shows the bound. The marked `TestAnEagerBundleIsNotDatedBeforeItReachedTheLeader` shows the case across sites.

**Cost.** Clocks that are fast or lying at f+1 brokers can now date events up to a second late.

**Found by** the audit, whose bound was then widened. It is row G1 of the list of known faults.
