# An event could be dated before it was sent

**How it showed.** Events were dated up to 150 ms early across sites, and up to a second under a lying leader. So a payment that was sent after midnight could fall before the day's cut.

**Cause.** Block time followed stopwatches, which stop a second after a block, and was pulled forward only to the lowest of a quorum's calendars. That is an old report's, or a liar's.

**Fix.** Under the sixth rules a block's date goes on to what f+1 calendars have reached, if that is within a second. So many honest brokers had each of its events when they reported. This *lead* is kept apart, so that the next block does not build on it.

**What did not work.** The lead was first 5 s. An independent tester showed that three fast clocks of seven then dated every event 3.9 s late.

**What is open.** If block time is over a second behind, events are dated early until it is corrected. That takes [more than f slow or lying clocks](slow-clock-holds-dates.md).

**Across sites** that fix did not hold at all, since an eager bundle is ordered by reports that may be older than it. An audit found an event dated 2 ms early. Only the leader's report is sure to be later than such a bundle, so it now dates the block, within the same second. That alone would let a liar date events after their acknowledgement. So a follower says that it lacks the eager bundles until its own calendar has reached the leader's. A leader whose calendar is over about 100 ms from a quorum's proposes none.

A lying leader can still date an eager bundle about a second early, since no follower can know when it had that bundle. To give eager bundles up would end that, but [they are what meets](../../decisions/eager-bundles.md#the-gain) the goal of 150 ms at four sites. A date that the relay signs into each bundle would too, and is untried.

**Tests.** `TestALateLeaderAndLiarsCannotDateABlockBeforeItsHonestReports` fails without the fix, and `TestLiarsAndOneFastClockCannotGoOnPushingBlockTime` shows the bound. `TestAnEagerBundleIsNotDatedBeforeItReachedTheLeader` and `TestAnEagerBundleIsDatedBetweenItsArrivalAndItsDecision` fail without the fix across sites, and the second also without the followers' wait. The audit no longer allows anything for distance. The marked `TestALyingLeaderCannotDateAnEagerBundleEarly` shows what is open.

**Cost.** Clocks that are fast or lying at f+1 brokers can now date events up to a second late. Across sites, blocks wait for as long as the leader's clock is further ahead than a message takes, until [bundles need reports again](../../decisions/eager-bundles.md#what-it-can-cost).

**Found by** the audit, whose bound was then widened.

A date that is a second early across sites has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
