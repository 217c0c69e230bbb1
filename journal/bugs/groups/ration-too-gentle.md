# After a pause on busy servers, a ration did not get the group level

**How it showed.** Four brokers on two cores carried 33,000 events/s, and their workers were paused for 20 s. A minute later the group got 13,000 to 19,000 a second and was 22 to 50 s behind, in five runs of six.

**Cause.** A ration left appends at least half of what the group committed. The backlog then outlasted the spools, each late event cost more, and commits and the ration fell together.

**Fix.** The ration is now [a window on the backlog](../../decisions/window-on-the-backlog.md), which can leave appends as little as an eighth of what is handled.

**Test.** `TestADeepBacklogGetsNearlyAllOfTheServersUntilItIsGone`.

**Cost.** Appends fall to about 3,000 a second while the backlog is deep, against 4,000 to 7,000.

**Found by** a model that wrote none of the code, as a decay of delivery in the seventh release.

**Tests that changed.** The ration's tests now give it each member's flow. `TestAGroupThatIsSlowByItselfNeitherDeepensNorProlongsARation` succeeds `TestAGroupThatIsSlowByItselfDoesNotProlongARation`, and `TestABrokerThatAlwaysOwesEndsItsRationOnceGroupsAreLevel` succeeds `TestABrokerThatAlwaysHasAQueueEndsItsRationOnceGroupsAreLevel`. Each allows 9 reviews where it allowed 30.
