# A broker believed a changed backup

**How it showed.** A broker started on a backup whose checkpoint, blocks, chapters, extracts or bundles had been changed, and their checksums mended.

**Cause.** A restore only relabelled the folder.

**Fix.** Before that, f+1 reports under the chain's keys must name the checkpoint, each later block must have its votes, and every chapter, extract and bundle must lead to those by hashes. Rot still becomes a gap. If it cuts older files off from the signatures, the broker refuses, and `mark-restored` takes them on trust.

**Tests.** `TestABrokerRefusesABackupThatHasBeenChanged`.

**Cost.** The first start on a backup reads and hashes all of it on one core. A backup with a damaged checkpoint is refused.

**Found by** a model that read the journal for admitted faults.

## A backup that is labelled as a broker's own folder

**How it showed.** Whoever could change a backup could relabel it too, and a broker believed that.

**Fix.** A broker now checks any folder whose births do not show it to be the original. Such a folder's newest checkpoint may have no reports yet, so brokers sign each checkpoint that they store. A copy needs that signature or f+1 reports, and votes for its later blocks. Without them it is refused, until `mark-restored` takes it on trust. Changed history becomes a gap, and each start checks again until none is left. Files behind a missing one are refused as a backup's are, unless the broker signed the checkpoint, since its own folder may have been copied in the middle of a refill.

**Tests.** `TestABrokerBelievesNoChangedBackupThatIsLabelledAsItsOwnFolder`, which replaces the marked `TestABrokerRefusesAChangedBackupThatIsLabelledAsItsOwnFolder`, and `TestABrokerKnowsItsOwnCheckpointInACopyThatHasNoVotes`.

**Cost.** One signature for each checkpoint. A moved folder is read once on one core before its broker starts. A snapshot is not, unless its file system tells no births. A copy of an earlier release's folder needs `mark-restored` if its broker stopped before its last checkpoint was reported.

**What it does not cover.** Whoever can write the very folder that a broker then runs on can forge its births' record, and has that broker. So restore from a copy of a backup, as the manual says. Checking lazily, as history is read, would spare the wait, but could not keep a forged configuration out.

**A bug that this caused.** An independent tester of the record (a model) once saw a broker refuse a fresh copy of a backup after a power loss. We take it that the copy had lost its label, which gives the same refusal, since it then counted as an own folder with no votes. A folder with a manifest, no votes and no readable label is now a backup. `TestABackupWithAnEmptyLabelIsStillRestoredAsOne` shows it.

**Another.** At first, files behind a missing one became gaps too. An independent tester of the fix (a model) copied all folders while one chapter was missing everywhere, and the advised vote then lost the older, sound chapters as well. They now stay, as `TestACopyOfABrokersFolderKeepsTheChaptersBeforeAMissingOne` shows.

That let forged files hide behind a gap until it was filled. They now stay on the disk, and count as present, but answer no reader. Once a proved file or a vote of loss names the topmost, the broker goes down the chain, and makes a gap of any that it contradicts. `TestHistoryBehindAGapInACopyAnswersNobodyUntilItIsProved` fails without this. The cost is that a copied broker serves nothing older than such a gap, in any topic, until that is filled or voted lost.

**A third.** The script `previous-retired` found that a folder of the first three releases could be refused at its upgrade. Those have no anchor, and so counted as copies. A checkpoint from before the fourth rules is now believed, if the cluster was founded before them too. In such a cluster, a forged folder can pose as one. Checking those folders like any other was the attempt that failed. [An adoption](../recovery/folder-poses-as-early.md) has since taken that exception's place.
