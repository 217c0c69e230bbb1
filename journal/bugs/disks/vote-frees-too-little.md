# A vote for a smaller size does not always free disks that are far too small

**Open, but rarer.**

**How it showed.** `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` began to fail when blocks got a header, which has nothing to do with disks. Played with 24 seeds, it failed in 3 at `d94c1eb` and in 4 with the header. So any change of timing can make it fail. Only the vote for a smaller size failed, and never that for a shorter age.

**Cause.** The vote frees room, and the producers' backlog takes it again, mostly with batches that were sent twice. Retention then lets those chapters go, once each broker has copied their few kept events into extracts. A broker that has no room for an extract reports its blocks as missing, and keeps the chapter. It lacked room in two ways:

- Extracts may borrow half of the reserve until a segment comes back. The loan saw that only if the segments were fewer at its next call, so it stayed owed when they had filled again, and nothing more was lent. Now no more is owed than the reserve lacks (`TestALoanIsOwedOnlyWhileTheReserveLacksIt`). Of 100 seeds, 6 failed before that and 2 after.
- The kept events may need more than half of the reserve before any segment comes back: a second extract of 879 KiB was refused with 1,657 KiB left. Seeds hid how common that was. With the first burst moved by multiples of 37 ms, the vote failed in 14 of 40 runs. Now extracts may borrow three quarters, if the segments that wait only for them will pay all of it back. The vote then failed in 1 of 120.

**What is lost.** Nothing. Both kept events could be read from all four disks. Appends stay stopped, on disks of 12 MiB where [sizing](../../../docs/sizing.md#disk) asks for 39.

**Why it is open.** Freeing part of a step takes a copy, and the copy needs room that the step has taken. After [earlier attempts](cut-below-size.md), these were tried against the stop itself, each at 20 moments:

| Attempt | Outlasted the bursts | The vote failed |
|---|---|---|
| A group of writes is no larger than the room, and a low disk compacts its oldest and half-empty segments | 0 | 13 |
| That, and extracts borrow nearly all of the reserve | 1 | 0 |
| A cramped broker reports one stream at a time, so that a step has one or two bundles | 0 | 2 |
| All of those | 0 | 1 |
| All of those, and a bundle must fit wholly in the room for new ones | 0 | 0 |
| Only the larger loan, which was kept | 0 | 0 |

By reasoning, a cure needs freeing that takes no room, such as holes in chapters and segments.

**Test.** `TestSmallDisksWithNoRoomForABurstGoOnTakingAppends` is marked, and shows the stop that calls for the vote.

**Found by** a model that was looking for tests that fail by chance.
