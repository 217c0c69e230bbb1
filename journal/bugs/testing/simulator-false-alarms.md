# Two of the simulator's checks asked for more than is promised

## A stranded bundle after a recovery

**How it showed.** Seed 900319, at `cfc89081`, said that a store had dropped a bundle that its voter had reported.

**Cause.** The simulated admins made a recovery while the bundle was stranded. A recovery closes every older stream, so no block could order the bundle any more. A trace showed it discarded as the recovery's first blocks came, which is right. The check knew nothing of recoveries.

**Fix.** If a recovery closes the stream, the store must still have the bundle at the moment when that recovery's first block is decided. The report then need not be taken back, since a recovery makes it expire. Without a recovery, the check is as it was.

**Tests.** `TestAStrandedBundleMayGoOnceARecoveryHasClosedItsStream` failed before, and `TestARecoveryDoesNotExcuseAStoreThatDroppedAStrandedBundleBefore` shows that an early drop is still caught. The seed passed at `cfc89081` with the first form of the new check. That form would also have been switched off by an earlier recovery under rules 2, which does not raise the ids of streams. `TestAnEarlierRecoveryExcusesNoStoreThatDropsAStrandedBundle` tells the check of such a recovery, and failed with it.

## A trickle through a liar's own relay

**How it showed.** Seed 911032, at `cfc89081`, had stored only 123 of a trickle's last 200 batches a minute after the calm.

**Cause.** Nothing had stalled. The trickle was 300 batches, sent one at a time, and its producer always belonged to member 0. In this seed that member lied, and its relay sent a false manifest for every other bundle. A batch took about 300 ms through it, and about 160 ms through an honest relay. A producer trusts its own member's relay, and progress is promised only to honest members' producers.

**Fix.** The producer belongs to the first member that does not lie. The batches and the minute are as they were.

**Test.** `TestTheTopicsAreWrittenInTimeThoughTheFirstMemberLies` plays that seed's plan, and failed before.

**Cost.** The product is unchanged. These topics are no longer written by a liar's own producer.

**Found by** the simulator.
