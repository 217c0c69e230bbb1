# A full disk's reserve was given away

## How it showed

Another program filled two of four disks, and kept trying to write. One orderly restart took each broker's ballast from 57,088 KiB to 128 KiB, and about 100 blocks later the cluster could neither commit nor vote. And where a disk filled between two calls of `Tend`, the ballast was still 1 MiB, and that broker soon had no room for votes.

## The cause

The first call of `Tend` shared out the space before it had looked at the ballast files, so it took them for empty and cut them down. They were also meant to grow only once the disk was seen to be filling. The test showed a third cause: the file for checkpoints was cut to a quarter of what was left, even when votes had no use for the rest. A store lost three quarters at each call, without any restart.

## The fix

A folder finds its ballast when it is opened. The file for checkpoints gives way only to votes. Both files grow by a step at each call even while the disk has room, until votes have their whole reserve and the rest half as much.

Holding it all from the first call would be simpler, but each broker of a trial cluster or a test would then take 192 MiB at once.

An idle cluster ran out of that small ballast in three minutes, since under the fourth rules full disks put off checkpoints for 4,096 blocks. Such a checkpoint leaves no file behind any more, so one now falls after 128 KiB of blocks.

## Tests

`TestARestartOnAFullDiskKeepsTheReserve` and `TestTheReserveIsHeldBeforeTheDiskFillsAllAtOnce`, each for a broker and a store, and `TestAnIdleClusterGoesOnAfterItsDisksFillAllAtOnce`. `TestRetentionBoundsTheDiskAndNeverJumps` now leaves the ballast out of its sum, and its limit is lower by the 2 MiB that the ballast then had. `TestSpaceComesBackOnceABurstExpires` leaves it out too. Letting the ballast grow before the first measure hid a leak of 47 MiB in the vote log, for which the ballast made room. The limit is halved, since the earlier ballast grew with such a leak and so counted it twice.

## Cost

On a disk with room, a broker's folder takes up to 192 MiB more, and a store's 64 MiB. Bundles could never use that space. A new folder has its whole ballast only after 100 s, so a disk that fills at once before then leaves it less.

**Found by** two testers, models that did not write the code, on real processes.
