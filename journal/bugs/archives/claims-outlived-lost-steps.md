# An archiver went on claiming steps that its bucket had lost

**How it showed.** With `steps/` deleted and the head left in place, the archiver logged nothing and claimed each new head. Retention then removed the brokers' copies, which could be the last.

**Cause.** An archiver never looked at a step again. And a claim could only rise, so even an archiver that knew of a loss, such as one whose bucket was emptied, could not stop retention.

**Fix.**

- Before each claim, the archiver reads the fronts of up to 16 steps that brokers keep, and of 16 older ones. They are evenly spread, and the next claim takes their neighbours.
- If one is lost, it takes back all its claims. So retention waits for it again, and `status` and the alerts show it as behind. The same goes for a head that is older than what was claimed.
- It then goes back through all that brokers keep, and stores again what is missing. If they no longer keep a lost step, it goes on storing new ones, but claims nothing until `archive copy` has brought that. A step from before the member was listed holds up nothing.
- The head names the loss. Otherwise another part, or the same one after a restart, would claim again at once.

| Not chosen | Why |
|---|---|
| Looking at every step for each claim | A week of full load has about 900,000 |
| Cutting the head back to the loss, and catching up as usual | Readers would lose all later steps meanwhile, and for good if nobody has the lost one |
| Letting any lower claim replace a higher one | Parts' claims overtake each other |

**What remains.** A loss of neighbouring steps shows at the next claim if it is an eighth of those kept, or of the older ones. A single step takes up to one claim for every eight of them. A claim comes with each new step or round of steps, and else every 30 s. So a step that is lost just before retention removes it is found too late, just as one that is lost afterwards is. Other members' archives are for those. Damage behind a step's front is found only by `verify`.

**Tests.** `TestStepsThatABucketLosesAreStoredAgainWhileBrokersKeepThem`, `TestAnArchiveThatHasLostAStepTakesBackItsClaimsUntilItHasCopiedIt`, `TestAnEmptiedArchiveTakesBackItsClaims` and `TestAStepWaitsAgainForAnArchiveThatTakesBackItsClaims` each failed first. The script `archive-loses-steps` uses the real programs.

**Found by** a model that did not write the code.
