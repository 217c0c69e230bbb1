# A burst stopped appends on small disks, and a vote for a smaller size did not always free them

**Fixed under the fifth rules,** by [freeing that needs no copy](#the-fix).

**How it showed.** `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` began to fail when blocks got a header, which has nothing to do with disks. Played with 24 seeds, it failed in 3 at `d94c1eb` and in 4 with the header. So any change of timing can make it fail. Only the vote for a smaller size failed, and never that for a shorter age.

**Cause.** The vote frees room, and the producers' backlog takes it again, mostly with batches that were sent twice. Retention then lets those chapters go, once each broker has copied their few kept events into extracts. A broker that has no room for an extract reports its blocks as missing, and keeps the chapter. It lacked room in two ways:

- Extracts may borrow half of the reserve until a segment comes back. The loan saw that only if the segments were fewer at its next call, so it stayed owed when they had filled again, and nothing more was lent. Now no more is owed than the reserve lacks (`TestALoanIsOwedOnlyWhileTheReserveLacksIt`). Of 100 seeds, 6 failed before that and 2 after.
- The kept events may need more than half of the reserve before any segment comes back: a second extract of 879 KiB was refused with 1,657 KiB left. Seeds hid how common that was. With the first burst moved by multiples of 37 ms, the vote failed in 14 of 40 runs. Now extracts may borrow three quarters, if the segments that wait only for them will pay all of it back. The vote then failed in 1 of 120.

**What is lost.** Nothing. Both kept events could be read from all four disks. Appends stay stopped, on disks of 12 MiB where [sizing](../../../docs/sizing.md#disk) asks for 39.

**Why it stayed open.** Freeing part of a step takes a copy, and the copy needs room that the step has taken. After [earlier attempts](cut-below-size.md), these were tried against the stop itself, each at 20 moments:

| Attempt | Outlasted the bursts | The vote failed |
|---|---|---|
| A group of writes is no larger than the room, and a low disk compacts its oldest and half-empty segments | 0 | 13 |
| That, and extracts borrow nearly all of the reserve | 1 | 0 |
| A cramped broker reports one stream at a time, so that a step has one or two bundles | 0 | 2 |
| All of those | 0 | 1 |
| All of those, and a bundle must fit wholly in the room for new ones | 0 | 0 |
| Only the larger loan, which was kept | 0 | 0 |

By reasoning, a cure needs freeing that takes no room, such as holes in chapters and segments.

## The fix

The attempts above all tried to keep steps small, or to lend more. Listing the files of stopped brokers showed four ways in which dead bytes stayed, and any one of them was enough for a stop.

| What stayed | Change |
|---|---|
| Expired and repeated bundles in a chapter whose extract had no room | When an extract is refused, the chapters that are due to go give up each bundle that has no kept event. The seal proves an extract without those, by the digests in the chapter. Repair does not fetch them again |
| The oldest chapter, with nothing in it but repeated batches. Retention looked only at the waste after it, and expected later events to push it out | Full disks let it go too, and a checkpoint falls for that |
| Dead parts of the oldest segment and of the one being written, which compaction passed over | A low disk empties any segment of which an eighth is dead. It can leave the newest before there is room for another |
| A last segment of 2 or 4 MiB, whose one kept bundle had no room to move | Beyond what its first bundle needs, a segment takes at most a quarter of the room |

Each cell counts the runs that outlasted four bursts, of 20 with the first burst moved by multiples of 37 ms. The rows add up, and the changes were not tried singly.

| Changes | 11 MiB | 12 MiB | 14 MiB |
|---|---|---|---|
| None | | 0 of 4 | |
| The first two, and the oldest segment | | 13 | |
| The rest of the third, with only 16 chapters thinned | | 19 | |
| Any number of chapters | 18 | 20 | 18 |
| The fourth | | 20 | 20 |

Disks of 8 and 9 MiB cannot hold the size and one more event, so they still stop. A vote for a smaller size freed them in all 20 runs.

On real processes, with a file system of 12 MiB in memory for each of four brokers, the second burst stopped appends before the fix. Three bursts went through after it.

**What remains.** New events get five eighths of a small disk, and that must hold more than the size and a quarter. So 64 MiB of events of 900 KB still stopped real disks of 128 MiB, in three runs of three: they had 80 MiB of files, and no extract was waiting. A vote for 48 MiB freed them in the one run that tried it. Disks of 144 MiB took three bursts, with or without the fix. The two stops at 11 MiB were not traced. Only a voter's own folder thins chapters, since extracts take no room from separate stores.

**Tests.** `TestSmallDisksWithNoRoomForABurstGoOnTakingAppends` is no longer marked. `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` requires that its disks stop, so they now have 9 MiB. `TestAChapterThatHasGivenUpExpiredBundlesKeepsTheRestThroughAPowerLoss` is new.

**Found by** a model that was looking for tests that fail by chance.
