# Full disks can cut a topic below its size

This is still open.

**How it showed.** It was read, and `TestFullDisksCutNoTopicBelowItsSize` reproduces it. A topic of 2 MB takes 3 MB in one block, and more than f brokers report full disks. The topic then loses all of those events. Events that a group has not committed stay.

**Cause.** History goes only in whole steps between checkpoints. If the oldest step is large, the topic is far past its size with it, and below its size without it. [Retention](retention.md) lets it go, since full disks take nothing more, and appends would otherwise stay stopped until a vote.

**Why it stays.** Two fixes were tried under the fourth rules, and each leaves a full cluster unable to drain. Both were run on the scenario of `TestDisksThatOneBlockHasFilledGetTheirRoomBack`: a burst of 14 MB into a size of 4 MiB, on disks of 12, 16, 18, 20, 22 and 24 MiB. That test itself has only the last of those, on which it passes without the cut.

| Change | Appends stayed stopped on disks of |
|---|---|
| None | No size |
| Never cut below a size | 12 and 16 MiB |
| That, and a block skips its batches once it has taken `checkpoint_bytes` | 12, 16 and 18 MiB |

The first makes the marked test pass. But those disks are larger than the manual asks for, and a vote for a smaller size would not free the newest step, since nothing follows it. The second did worse, probably because a skipped batch is on the disks already and is then sent again. Nor can it split one large batch, which is what the marked test sends.

What is left is a floor inside a chapter. An extract is checked by one running hash over a whole step, so that needs a new seal, a new kind of extract, and repair for both. It was not tried.

**Found by** the models that reviewed the third release.
