# `status` blamed a replay for events that it did not hold

**How it showed.** A stopped archiver held expired events. `status` and the log said that a replay kept them, and advised deleting it, though its end lay in the archive.

**Cause.** Whether a group holds an event was worked out in two places, and the sixth rules changed only retention's.

**Fix.** Both now use one function.

**Test.** `TestAGroupThatReplaysAnArchiveHoldsEveryKeptEventBeforeItsEnd` now checks the blame too, and fails without the fix.

**Cost.** None. No attempt failed.

**Found by** an independent tester of upgrades (a model), on real processes.
