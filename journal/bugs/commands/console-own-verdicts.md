# The console blamed and cleared workers by guesses of its own

| How it showed | Fix |
|---|---|
| Lanes "fell behind with" a worker that had been working off a backlog from before its time | An earlier owner is named only if a recorded move took the lane from it, for a stall, a deadline or silence, while the oldest event waited |
| Such a worker was "on time" beside its late lanes, and then late | It is working off a backlog for as long as it commits within the stall age |
| With a long stall age, a group whose handlers all failed was "Healthy" | Failing lanes are in the verdict and the problems |
| Among 34 groups, an alarm stayed for 24 s after its cause | What was not seen in the last 3 s has its time |
| One member's request was given as part of what held a voted pause | Requests are named only for lanes that no vote holds |
| Printed commands lacked the group's name, or `--topic` | They have them |
| A frozen page of a deleted group threw at a click, and the message did not name the group | Both say that the group has been deleted |
| An event that a vote rejected was "nobody's" | It names the approvers |

**Cause.** The console took holding a late lane for having made it so, and worked out the rest from fields that the commands word otherwise.

**Tests.** `TestThePageGivesTheCommandsVerdictsInABrowser`, `TestAnOwnerAnswersOnlyForItsOwnPartOfAWait` and `TestAnEarlierOwnerIsNamedOnlyIfTheClusterTookTheLaneDuringThisWait`. The last two replace `TestALaneThatCameLateIsChargedToWhoeverMadeItSo` and `TestNobodyIsNamedForAWaitThatBeganAfterItsTime`, of which the first required the guess.

**Cost.** A slow worker that hands a late lane over in good order is no longer named beside it. The lane's moves still show it.

**Found by** an independent tester (a model), in a real browser.
