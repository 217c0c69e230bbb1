# A vote for a smaller size does not always free disks that are far too small

**Open, but rarer.**

**How it showed.** `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` began to fail when blocks got a header, which has nothing to do with disks. Played with 24 seeds, it failed in 3 at `d94c1eb` and in 4 with the header. So any change of timing can make it fail. Only the vote for a smaller size failed, and never that for a shorter age.

**Cause.** The vote frees room, and the producers' backlog takes it again, mostly with batches that were sent twice. Retention then lets those chapters go, once each broker has copied their few kept events into extracts. A broker that has no room for an extract reports its blocks as missing, and keeps the chapter. It lacked room in two ways:

- Extracts may borrow half of the reserve until a segment comes back. The loan saw that only if the segments were fewer at its next call, so it stayed owed when they had filled again, and nothing more was lent. Now no more is owed than the reserve lacks (`TestALoanIsOwedOnlyWhileTheReserveLacksIt`). Of 100 seeds, 6 failed before that and 2 after.
- In those two, the kept events need more than half of the reserve before any segment comes back. In one, a second extract of 879 KiB was refused with 1,657 KiB left.

**What is lost.** Nothing. Both kept events could be read from all four disks. Appends stay stopped, on disks of 12 MiB where [sizing](../../../docs/sizing.md#disk) asks for 39.

**Why it is open.** It is the dead weight that [earlier attempts](cut-below-size.md) failed to copy out, since the copy needs the room that it has taken.

**Test.** `TestSmallDisksWithNoRoomForABurstGoOnTakingAppends` is marked, and shows the stop that calls for the vote.

**Found by** a model that was looking for tests that fail by chance.
