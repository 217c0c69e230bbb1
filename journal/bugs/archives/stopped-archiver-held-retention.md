# One stopped archiver held events that it had stored

[An earlier fix](claims-outlived-lost-steps.md#a-claim-stood-while-nobody-watched) caused this.

**How it showed.** Events that every archive had claimed stayed past their age, or in a deleted topic, for as long as one archiver was stopped.

**Cause.** A step waited for a check by as many archives as had to claim it, which for an age is all.

**Fix.** Claims count as before. A check that has gained nothing for a minute is no longer waited for, if f+1 others are in. One of those is honest, so the step is whole somewhere when brokers remove it, and `archive copy` mends the rest. An archiver that comes back with a due step gets another minute.

**Tests.** `TestAStoppedArchiverHoldsOnlyWhatItHasNotStored` fails without the fix.

**Cost.** Beside a stopped archiver, an expiry can come a minute late. If that archiver's bucket has lost the step, it must copy it from another.

**What remains.** With f+1 or fewer listed, a stopped archiver still holds what it has stored. A bucket that nobody reads looks the same whether or not it has lost the step, and `archive-unwatched-claim` shows what letting it go would cost. Brokers that serve the archive could read it back in its place, which was not built. So this is open, and `TestATopicsOnlyArchiverHoldsNothingThatItStoredBeforeItStopped` is marked.

**Found by** a model that compared the manual with the promises.
