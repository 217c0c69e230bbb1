# `status` and `safe-to-stop` called a member whole while its folder lacked history

**How it showed.** One `bundles-*` file was deleted from three of four stopped brokers. They started, reported no missing block, and `safe-to-stop` said yes to the only whole one. An old copy that was laid over a stopped store's folder likewise showed as nothing missing.

**Cause.** Only a read or the scrub found such a gap, and a pass of the scrub takes about 14 hours for a terabyte. A voter took a chapter for whole by the name of its places file. A store asked only whether a place's segment existed, and the old copy had put back a file of that name with less in it.

**Fix.** As it starts, a voter looks for segments that its checkpoint lists and its folder lacks, and makes gaps of their chapters. The same model then found that a file which was cut short still passed, so each is now measured too. A store does the same, and checks the places that are newer than its restart file against the frames that its scan has found. Places in a segment that is gone are never written again.

**What is left.** An old copy of one segment that is laid under a newer checkpoint or restart file is like any other damage inside a file, which only a read or the scrub finds.

**Tests.** `TestAVoterMissesTheChaptersOfASegmentThatIsGoneAsItStarts`, `TestASegmentThatIsCutShortIsMissedAtTheStart` and `TestAStoreDoesNotClaimTheBundlesThatAnOldCopyWasLaidOver` fail without the fix.

**Cost.** A start opens each segment once more. If one is gone or short, the start reads the places of every chapter up to that segment's last.

**Found by** a model that tested the operator's tools and wrote none of the code, on real processes. It shows at 0b27131f.
