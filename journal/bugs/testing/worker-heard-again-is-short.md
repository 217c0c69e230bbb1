# The audit demanded lanes at once for a worker that is heard again

**How it showed.** The audit's `closing` broke `fewest-moves` at 8a5b2a5d, with seed 19. Three workers had 6, 4 and 6 lanes for half a second, and then one lane moved. Nothing was lost or repeated.

**Cause.** The record shows it. One worker was frozen, and so `unheard`, when another left. The manual says that an unheard worker gains no lanes, so the loose ones passed it by. It woke 0.4 s later, and the counts were evened 0.5 s after that, which is the period of a group's reviews. The check gave [a late member](late-member-left-short.md) a second for that review, but none to a worker that is heard again. It then also called the review's move needless.

**Fix.** The check gives such a worker the same second, and judges the step at the next even state. A handoff takes time, so no product could be even in the very block in which a worker is heard again.

**Test.** `TestLanesThatPassedAWorkerByAreExcusedHoweverSeldomTheGroupIsDescribed` passes a worker that is short for half a second, and breaks for one that stays short.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
