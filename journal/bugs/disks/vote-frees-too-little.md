# A vote for a smaller size does not always free disks that are far too small

**Open.**

**How it showed.** `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` began to fail when blocks got a header, which has nothing to do with disks. Played with 24 seeds, it failed in 3 at `d94c1eb` and in 4 with the header. So any change of timing can make it fail. Only the vote for a smaller size failed, and never that for a shorter age.

**Cause, as far as it was traced.** The vote frees room, and the producers' backlog takes it again. In the run that was looked at, each broker then kept three chapters with six bundles of 880 KiB, in 8 MiB of segments. Only two of those had events that were appended. Retention counts events, so it saw 1.8 MB against a size of 1 MiB and could remove no more. Each broker also reported two blocks as missing, though an inspection of its folder found no problem. That was not explained.

**What is lost.** Nothing. Both kept events could be read from all four disks. Appends stay stopped, on disks of 12 MiB where [sizing](../../../docs/sizing.md#disk) asks for 39.

**Why it is open.** It is the dead weight that [earlier attempts](cut-below-size.md) failed to copy out, since the copy needs the room that it has taken.

**Test.** `TestSmallDisksWithNoRoomForABurstGoOnTakingAppends` is marked, and shows the stop that calls for the vote.

**Found by** a model that was looking for tests that fail by chance.
