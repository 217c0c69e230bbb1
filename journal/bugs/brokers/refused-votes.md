# A write of votes that was refused for want of room stopped the broker

## How it showed

With `EDQUOT` injected into its writes, a broker stopped with `storing votes: … disk quota exceeded`.

## The cause

A quota already counted as a full disk everywhere. But the vote log writes into files that were filled beforehand, and took any failure of such a write for a fault, `ENOSPC` included. A file system that copies on write needs room for them.

## The fix

Such a write gets its room from the votes' ballast. If it is still refused, the broker sends no vote and tries again each second, as it does when it cannot make a file. The next frame goes where the refused one began. If the frame was synced, and only its proof was refused, which is the state folder's file or else the seal, the log remembers the records and does not store them twice. A failed sync of the log still stops the broker. It needs no vote.

The same tester saw servers stop at `EIO` from other calls than a sync. That is safe, and [the manual](../../../docs/storage.md#damage-and-full-disks) now lists it.

## Tests

`TestVotesWhoseWritesAreRefusedForWantOfRoomAreStoredOnceWhenThereIsSome` and `TestAVoteThatAQuotaRefusesGetsItsRoomFromTheBallast`. A real broker outlasted the refusal of every tenth, every third and then every write, and voted again. No real quota was tried. On a real Btrfs with a snapshot, a full broker waits, but [cannot start again](../disks/full-snapshot-start.md).

## Cost

None in normal running. Where a file system cannot reserve space, the ballast holds none, so the broker waits until some is freed.

**Found by** a tester, a model that did not write the code, on real processes.
