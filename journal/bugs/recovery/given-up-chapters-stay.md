# Chapters and checkpoints of a given-up history

## How it showed

A broker on an empty folder copied the chapters of a checkpoint that a recovery had given up, and then refused the checkpoint. It later served the given-up events. Another took such a checkpoint from the height of the first new block or the next, and voted on top of it.

## The cause

The catalog took every chapter below its checkpoint for proved, whichever checkpoint it had been copied for. And a broker spared checkpoints within two blocks of a recovery, since the recovery might have kept those blocks.

## The fix

Before a checkpoint is written or installed, the chapters that it newly covers are followed down its chain of hashes, and all others are removed durably. A copy that ends late cannot replace a chapter below the latest checkpoint. To admit the checkpoint before copying would not have been enough: a broker may learn of the recovery only afterwards.

A checkpoint of the old terms at or above a recovery's first height is refused, and a broker that has already jumped to one stops. Neither fix needs a vote.

## Tests

`TestARefusedCheckpointLeavesNoChaptersBehind` and `TestALaggardAdmitsNoGivenUpCheckpointJustPastARecovery`.

## Cost

A checkpoint of one of the last two blocks that a recovery kept is refused too, so a laggard waits for the next. Sound chapters below a break in the chain are fetched again. Speed was not measured.

## A second try at breaking it

A fresh reading of the dropping of strays and the refusal of checkpoints near a seam found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.

## A laggard at the recovery's own height

A broker that had the last kept block could admit a given-up checkpoint, and be shown the votes for the first new block while it wrote that. It used those votes for the height that it was deciding, and dropped them. After the jump nothing stopped it, and it applied new blocks on top of the old history. It now tries those votes on the checkpoint again as it jumps, and stops. Votes that came before the checkpoint already had it refused. `TestALaggardAtARecoverysOwnHeightGoesOnFromNoGivenUpCheckpoint` has both orders. The broker must then be started on an empty folder.

**Found by** a model that read the code, and reproduced by the model that fixed it.
