# A head was never renewed if a recovery kept only steps of earlier rules

**How it showed.** After a recovery that also gave up the listing, reads said for ever that the archiver would renew the head.

**Cause.** A head could be cut back only among numbered steps.

**Fix.** The list of early seals is now cut too.

**Tests.** `TestARecoveryCutsAHeadBackAmongStepsWithoutNumbers`.

**Cost.** None.

**Found by** an independent tester of the operator's tools (a model).
