# A copy from a damaged archive spoilt a sound one

**How it showed.** The copy failed, but had given the target a head that named a missing step, or had deleted its sound indexes.

**Cause.** Faults of the source were noted, and the head was stored all the same. A failed read of the target counted as a missing step.

**Fix.** The head goes last, only if the target then has every step and index that it names, and only if its own has not changed meanwhile. A search reads the steps of an index that is missing. Our first version compared the two heads after the steps, by when the source had expired its oldest, so long copies failed. A tester of the fix found that, and the comparison now comes first.

**Tests.** `TestACopyFromADamagedArchiveLeavesTheTargetSound`, `TestNoWriteLosesTheOldCopyOfAnArchive` and `TestACopyGoesOnWhileItsSourceExpiresSteps`.

**Cost.** A mirror stands still until its source is mended.

**Found by** an independent tester of archives (a model).
