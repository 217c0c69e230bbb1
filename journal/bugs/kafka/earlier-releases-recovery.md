# The gateway took no notice of an earlier release's recovery

**Fixed.**

**How it showed.** The last release recovered a cluster, and its brokers were then replaced. A new gateway served it without `--after-recovery`, so a Kafka program that had been waiting since before the recovery would have gone on unawares.

**Cause.** Such a recovery opens no era, and the client named it only if it came while the client ran. A running gateway would thus have logged an id that the next one refused, and a restart without the flag would have lifted the refusal.

**Fix.** The client names it by its term. Brokers give that until the upgrade, and the upgrade's era keeps it, so the id does not change at the vote.

**Test.** `TestFoldersThatWentThroughARecoveryOpenWhole`, on three released fixtures.

**Found by** a model that did not write the code, on real processes.
