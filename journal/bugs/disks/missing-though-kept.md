# A full disk warned of missing history that it had

**How it showed.** Four full brokers each had every kept event, and each reported missing blocks and logged that no peer had supplied them.

**Cause.** An extract that had no room counted as a gap, though the chapter that it is made from stays until then. A chapter that was due to go also counted if the disk had taken none of its bundles, even with no kept event in it.

**Fix.** Neither counts. Peers are still asked for the extract.

**Test.** `TestAFullDiskThatHasEveryKeptEventMissesNoHistory` failed before. The second cause was found by reading, and has no test of its own.

**Cost.** None. No attempt failed.

**Found by** a model that followed the manual from the package.
