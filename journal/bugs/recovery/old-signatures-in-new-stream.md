# A new stream's bundle could have an old era's signatures

**How it showed.** By reading, and it was not run. A hostile leader could name an eager bundle of its own relay that held given-up batches, and was signed wholly in the old era. Brokers would pull it, and vote for it.

**Cause.** Every pulled bundle was checked as one that an earlier era may have ordered.

**Fix.** After a recovery under version 6 of the rules, a stream whose id is above the era's serial needs that era's signatures. That is left out in a cluster that a release before eras has recovered, whose old ids may be higher.

**Tests.** `TestOnlyAnOldStreamsBundleMayHaveAnOldErasSignatures`.

**Cost.** None.

**Found by** a model that checked the promises against the code.
