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

**Tests.** `TestStepsThatABucketLosesAreStoredAgainWhileBrokersKeepThem`, `TestAnArchiveThatHasLostAStepTakesBackItsClaimsUntilItHasCopiedIt`, `TestAnEmptiedArchiveTakesBackItsClaims` and `TestAStepWaitsAgainForAnArchiveThatTakesBackItsClaims` each failed first. The script `archive-loses-steps` uses the real programs.

**Found by** a model that did not write the code.

## Sampling fronts was not enough

A model found this by reading this entry. Damage behind a step's front was never found, and a single lost step could take days.

**Fix.** The archiver reads each step whole about two minutes before its age or the topic's size would release it. Parts share that work. It also goes round all that brokers keep at 256 KiB a second, and `--until-end` reads them all. An independent tester of the fix (a model) found that a step on a bad sector stayed claimed. Such a step is now stored again, and claims are taken back if a kept step cannot be read twice in a row.

**Tests.** Those in `keeper_scrub_test.go`.

**Cost.** Every step is downloaded and checked once more, which by the figures for `verify` about doubles an archiver's work. That was not measured. The slow round reads up to 23 GB a day for each topic and part.

## A claim stood while nobody watched

**How it showed.** A step that the bucket lost while no archiver ran, or just before a vote shortened retention, was removed from the brokers.

**Cause.** The archiver had to guess when a step would go, and nothing waited for it.

**Fix.** From the sixth rules, the state says up to which height a topic's history is due, being past a limit and free of groups. Archivers read those steps back and say so, and only that lets them go. A check counts only for what was due when it came. It is void once the step is no longer due, or the list of archives changes. Parts each check their shares of the steps, and take over those of one that has stopped. The guess remains only under the fifth rules.

| Not chosen | Why |
|---|---|
| A check that counts for some minutes | Archivers that run on schedules would never all be fresh at once |
| Checking a little ahead of the expiry | It leaves the same fault for that span |

**Tests.** The script `archive-unwatched-claim`, `TestAStepWaitsForACheckThatFollowsItsExpiry`, `TestNoCheckCountsWhileAGroupHoldsTheStep` and `TestDueStepsAreWholeAgainBeforeTheyAreLetGo`. Tests that waited for steps to go with no archiver running now run one.

**Cost.** Unless f+1 others run, [a stopped archiver](stopped-archiver-held-retention.md) holds retention at once, where it used to hold only later steps. Steps stay for as long as it takes to read them back, and history goes in portions of up to 4%. `status` names an archive whose check has gained nothing for a minute. A step that is lost between its check and the next checkpoint is lost as one is just after its removal.

An independent tester of the fix (a model) found that a check which had waited for a dead archive still counted once the topic passed its size. That now voids it too, as `TestChecksThatWaitedForADeadArchiveAreMadeAgainOnceTheTopicIsPastItsSize` shows.
