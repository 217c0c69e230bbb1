# After a pause on busy servers, a ration does not get the group level

**How it showed.** Four brokers on two cores carried 33,000 events/s, and their workers were paused for 20 s. A minute later the group got 13,000 to 19,000 a second and was 22 to 50 s behind, in five runs of six.

**Cause.** A ration leaves appends at least half of what the group commits. The backlog then outlasts the spools, each late event costs more, and commits and the ration fall together.

**Why it is open.** With a ration that can fall to an eighth (`mostGain` in `Flow.due` alone), the group was level after 30 to 45 s, in three runs of three. That change has not been through all of the simulator's tests.

**Test.** `TestADeepBacklogGetsNearlyAllOfTheServersUntilItIsGone` is marked.

**Cost of that change.** Appends fell to 3,000 a second meanwhile, against 4,000 to 7,000. [The decision](../../decisions/short-of-processors.md) has the figures, and one simulated seed that got worse.

**Found by** a model that wrote none of the code, as a decay of delivery in the seventh release.
