# A damaged bundle that was alone in its segment could not be pieced together

**How it showed.** An event of 900 KB was in no chapter yet, and each of its four copies was damaged in another place. After a restart the cluster stood still, and advised giving the block up, though every byte was on some disk.

**Cause.** A damaged bundle no longer counts as loose. With nothing else in its segment, the log released that for reuse, and could no longer read the remains.

**Fix.** Such a segment stays until a later one has expired, as it would with a sound bundle. That is also its cost.

**Test.** `TestADamagedBundleKeepsItsSegmentUntilALaterOneExpires` fails without the fix.

**Found by** an independent tester of the latest fixes (a model), on real processes.
