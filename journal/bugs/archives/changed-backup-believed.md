# A broker believed a changed backup

This is row A2 of the list of known faults.

**How it showed.** A broker started on a backup whose checkpoint, blocks, chapters, extracts or bundles had been changed, and their checksums mended.

**Cause.** A restore only relabelled the folder.

**Fix.** Before that, f+1 reports under the chain's keys must name the checkpoint, each later block must have its votes, and every chapter, extract and bundle must lead to those by hashes. Rot still becomes a gap. If it cuts older files off from the signatures, the broker refuses, and `mark-restored` takes them on trust.

**What remains.** Whoever can change a backup can also label it as one member's own folder, which a broker believes. Such a folder's newest checkpoints have no proof yet, so the same check would refuse sound ones. `TestABrokerRefusesAChangedBackupThatIsLabelledAsItsOwnFolder` is marked.

**Tests.** `TestABrokerRefusesABackupThatHasBeenChanged`.

**Cost.** The first start on a backup reads and hashes all of it on one core. A backup with a damaged checkpoint is refused.

**Found by** a model that read the journal for admitted faults.
