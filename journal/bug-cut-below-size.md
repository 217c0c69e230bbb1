# Full disks can cut a topic below its size

This is still open.

**How it showed.** It was read, and `TestFullDisksCutNoTopicBelowItsSize` reproduces it. A topic of 2 MB takes 3 MB in one block, and more than f brokers report full disks. The topic then loses all of those events. Events that a group has not committed stay.

**Cause.** History goes only in whole steps between checkpoints. If the oldest step is large, the topic is far past its size with it, and below its size without it. [Retention](retention.md) lets it go, since full disks take nothing more, and appends would otherwise stay stopped until a vote.

**Why it stays.** Removing the cut trades this for that stop, which `TestFullDisksCutATopicBelowItsSizeOnlyIfItTakesFarMore` forbids. Avoiding both needs a floor inside a chapter, or blocks that take no more than a step of each topic. Neither was tried.
