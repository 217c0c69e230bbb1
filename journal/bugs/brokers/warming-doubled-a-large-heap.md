# Warming doubled a large heap

**Fixed before any release.**

**How it showed.** A process that kept 700 MiB, and was to keep 160 MiB warm, went from 704 MiB in memory to 1,545 MiB with no load. A quiet server with a full cache would do that each minute, whatever its container's limit.

**Cause.** `fill` made garbage until the next collection. The size bounds when that comes only while the heap is small. A larger one is collected once it has doubled.

**Fix.** It also stops at the warm size. The same process stays at 704 MiB. `TestAHeapThatIsPastItsWarmSizeGetsNoGarbage` has the case.

**Found by** a model that did not write the code.
