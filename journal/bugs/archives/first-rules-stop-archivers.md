# History of the first rules stopped every archiver

**How it showed.** In a cluster that still kept such history, no archiver stored any new event.

**Cause.** It asked its broker for the seal of the block at which the rules changed, which has none.

**Fix.** It asks for nothing below the height from which it is listed.

**Tests.** `TestAnArchiveBeginsAboveKeptHistoryThatHasNoSteps`.

**Cost.** None.

**Found by** an independent tester of the operator's tools (a model).
