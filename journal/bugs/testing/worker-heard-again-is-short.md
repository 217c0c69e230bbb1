# The audit demands lanes at once for a worker that is heard again (open)

**How it showed.** The audit's `closing` broke `fewest-moves` at 8a5b2a5d, with seed 19. Three workers had 6, 4 and 6 lanes for half a second, and then one lane moved. Nothing was lost or repeated.

**Cause.** The record shows it. One worker was frozen, and so `unheard`, when another left. The manual says that an unheard worker gains no lanes, so the loose ones passed it by. It woke 0.4 s later, and the counts were evened 0.5 s after that, which is the period of a group's reviews. The check gives [a late member](late-member-left-short.md) a second for that review, but gives none to a worker that is heard again. It then also calls the review's move needless.

**Why it is open.** It was found in the last check of the build, and the check has not been changed. Either it should allow that second, or the group should plan as soon as a worker is heard again.

**Test.** It has none. `TestAShortAuditFindsEveryPromiseKept` has the same check, so it could fail in this way. Its command held in 16 of 16 runs on full cores.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
