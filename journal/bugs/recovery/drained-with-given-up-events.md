# A store was called drained while it alone had given-up events

**How it showed.** After a recovery from backups, a store that had gone on was unlisted. `store safe-to-stop` said yes while its broker was still copying the given-up bundles, or had no room for them. Deleting the folder lost 50, or all 200, of those acknowledged events.

**Cause.** The command asked only whether the member lacked kept history.

**Fix.** An unlisted store goes through its chapters, and makes loose those that a recovery gave up. Once it has no loose bundle from before that recovery, it says so, and only then is it drained. The store must say it, since its broker cannot see chapters that it has never named.

**Tests.** `TestAStoreIsNotDrainedWhileItHasTheOnlyCopyOfGivenUpEvents`, and a row of `TestAStoreMayStopOnlyIfItsEventsAreElsewhere`.

**Cost.** In a cluster that was ever recovered, a drain reads one bundle of each chapter, and may wait for another checkpoint. A store of the fifth release must be upgraded before it counts as drained there.

**Found by** an independent tester of the operator's tools (a model), on real processes.
