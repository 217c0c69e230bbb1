# A forged folder could pose as one of the first three releases

**How it showed.** In a cluster that was founded under versions 1 to 3 of the rules, a broker believed any copied folder whose checkpoint named those rules, with no check. Apart from that, a folder that those releases wrote last could be [marked needlessly](needless-marks-at-upgrade.md), or [stay unmarked](unmarked-disk-fork.md#what-is-open-beside-an-earlier-release) after a restore.

**Cause.** Those releases signed no checkpoint and kept no anchor, so their originals look like copies. The broker guessed twice: that such a folder was genuine, and from its files' times whether it had been restored. The second guess could be wrong both ways, since harmless and harmful histories leave the same files.

**Fix.** Both guesses are gone, and the operator, who knows, says it once.

| The folder | The broker |
|---|---|
| Has votes that the state folder knows nothing of, a checkpoint under retired rules, and no other sign of being old | Refuses it, until `broker adopt` or `broker mark-restored` |
| Has votes and neither anchor, under later rules | Marks it, and checks it as a copy |
| Is any other copy, under any rules | Checks it against the brokers' signatures |

An adoption checks what can be checked, takes the rest on trust and writes the anchors. It does nothing for any other folder, so it cannot pass a copy off as an original. The releases from the fourth on keep anchors, so their folders meet none of this.

We had turned a refusal down because it stops sound clusters. But an upgrade from those rules now stops the cluster anyway, and one command is cheaper than the recovery that needless marks took.

| Not chosen | Why |
|---|---|
| A flag of `tallylog broker` | It would stay in a unit file, and adopt whatever came later |
| To mark every such folder | All brokers would be marked at once, which takes a recovery |
| To ask peers for the checkpoint's hash | That proves the checkpoint, and says nothing of forgotten votes |

**What remains.** `tallylog dev` still adopts its own folders if none is an anchored original. A backup of both folders that is put back in place, after the third release has voted from them, leaves anchors that agree with the log. That is a rollback of all that the broker has, which only `mark-restored` can tell.

**Tests.** `TestACopyThatPosesAsAFolderOfTheThirdRulesIsCheckedToo` lost its mark. `TestFoldersOfTheFirstThreeReleasesOpenWholeOnlyOnTheirOperatorsWord` uses the stored folders, and the upgrades from those releases now take the refusal and the step.

| Deleted test | Its scenarios are now in |
|---|---|
| `TestAFolderOfAnEarlierReleaseIsMarkedOnlyIfItIsACopy`, `TestEveryFileOverwrittenAfterAnEarlierReleaseHasRunIsMarked`, and the marked `TestAFolderThatHasVotedSinceItsRestoreIsNotMarkedAtAnUpgrade` and `TestAFolderWithAHardLinkedBackupIsNotMarkedAtAnUpgrade` | `TestALogThatAReleaseWithoutAnchorsWroteLastIsUntraceableUntilItIsAdopted` |
| `TestARestoreAfterAnEarlierReleaseHasRunIsMarked` | The same, and `TestALogWithVotesAndNoAnchorIsMarkedUnlessItIsAdopted` |
| `TestAHarmlessHistoryMarksOnlyAFolderWithoutAnAnchorAndOnlyOnce` | The same, and `TestAnAnchoredLogNeedsNoWordAndNoMarkForItsFilesTimes` |

`TestThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked` is the rollback above. It failed before this change too, and is now marked as a limit.
