# A few small bundles kept a full disk full

**How it showed.** `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` failed when an unrelated change had shifted the simulator's draws. After a vote for a smaller size, two of four disks of 9 MiB kept 6.3 MB of segments for 1.8 MB of history, and appends waited for over five minutes.

**Cause.** Large bundles that were never ordered had filled the segments, and each segment also had a small one that still might be. Such a segment goes once its small bundles are written elsewhere. But the last segment had lost its unused end to a bundle that then found no room, and a new one needs at least 1 MiB, where 0.96 MB was free.

**Fix.** On a low disk, a segment that compaction needs may be as small as a page, and the small bundles are carried forward as part of compaction.

**What did not work.** My first guess was that they only lacked compaction's right to borrow from the reserve. The test passed with that, but only because the run took another course. Turned on once the disks were stuck, it freed nothing. The whole fix, turned on at the same moment, had an append acknowledged in 2 s.

**Test.** `TestAFullDiskGetsBackSegmentsThatOnlySmallLooseBundlesKeep` tries 41 sizes of disk, and fails both without the fix and with the first guess.

**Cost.** A low disk can have a few small segments. Their names give their sizes, as always.

**Found by** a model that worked on the project, in the simulator.
