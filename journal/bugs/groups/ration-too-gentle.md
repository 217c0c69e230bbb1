# After a pause on busy servers, a ration did not get the group level

**How it showed.** Four brokers on two cores carried 33,000 events/s, and their workers were paused for 20 s. A minute later the group got 13,000 to 19,000 a second and was 22 to 50 s behind, in five runs of six.

**Cause.** A ration left appends at least half of what the group committed. The backlog then outlasted the spools, each late event cost more, and commits and the ration fell together.

**Fix.** A ration can fall to an eighth. The group was level after 30 to 45 s, in three runs of three. It begins by the same rule as before, so it still takes over f brokers and over f members' workers.

**Test.** `TestADeepBacklogGetsNearlyAllOfTheServersUntilItIsGone`.

**Cost.** Appends fell to 3,000 a second meanwhile, against 4,000 to 7,000. [The decision](../../decisions/short-of-processors.md) has the figures, and one simulated seed that got worse.

**Found by** a model that wrote none of the code, as a decay of delivery in the seventh release.
