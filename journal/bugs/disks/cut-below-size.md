# Full disks could cut a topic below its size

**How it showed.** A topic of 2 MB took 3 MB in one block, and more than f brokers reported full disks. The topic then lost all of those events, except any that a group had not committed.

**Cause.** History goes only in whole steps between checkpoints. If the oldest step is large, the topic is far past its size with it, and below its size without it. [Retention](../../decisions/retention.md) let it go, since full disks take nothing more.

**Fix.** Under the fourth rules, a step goes for size only when the whole size follows it. That holds for history from the first rules too. A floor [may lie inside a step](topics-fill-disks.md), but following it there takes a copy, so steps are kept small in two ways:

- A checkpoint also falls when one topic has taken its proportion of `checkpoint_bytes`, or a sixteenth of its size if that is more, and at least 1 MiB. Without that, twelve topics that were busy in turn kept twice `retention_bytes`.
- A broker that has no room for `retention_bytes` beside a backlog reports it in portions of `checkpoint_bytes`, with at least one bundle of each stream. Checkpoints then fall between them. This needs no vote.

**Tests.** `TestFullDisksCutNoTopicOfLargeEventsBelowItsSize`, `TestTopicsThatAreBusyInTurnTogetherStayWithinAQuarterMoreThanTheSize` and `TestABacklogThatFillsTheDisksDrainsAndTheTopicKeepsItsSize` each fail without their part. `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` shows the cost.

**Cost.** The earlier rules still make the cut. A step can still hold one bundle of every relay, of up to 4 MiB each, and portions do not tell topics apart. Disks that cannot hold such a step beside the size, nor a copy of its kept part, can stop taking appends until the step passes its age, or members vote for a shorter retention. A burst of 14 MB from four relays into a size of 4 MiB does that on disks of 12 MiB. That stayed open, since [the argument for a limit failed](../../decisions/limits.md#the-argument-that-failed), until [a later fix](vote-frees-too-little.md#the-fix), and `TestDisksOfTheSizeThatTheManualAsksForOutlastBursts` and `TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem` test both sides of it. On real processes, bursts into 64 MiB do it on disks of 128 MiB. [Sizing](../../../docs/sizing.md#disk) asks for 39 and about 180 MiB. Speed was not measured.

In that test, a stopped broker keeps five bundles of 880 KiB in 8 MiB of segments. A group of writes that runs out of room is refused as a whole, so the part that was written is dead, and compaction passes over the oldest segment and over half-empty ones. Mending both was tried, on disks of 12, 13, 14 and 16 MiB with five seeds each:

| Attempt | Runs of 20 in which appends went on |
|---|---|
| None | 6 |
| A group of writes is no larger than the room for new bundles | 9 |
| That, and a low disk compacts its oldest segment too | 10 |
| Those, and it empties segments that are at most half full | 13 |

The change to groups passes the marked test, but only by its seed, so none of these was kept. Compaction alone fails it, since the dead part has taken the room for the copy. Where appends still stopped and the segments were looked at, brokers either had no room for that copy, or kept seven or eight live bundles, where the size needs five.

A later try gave the copy more room. It used the same four sizes, with five moments for the first burst:

| Attempt | Runs of 20 in which appends went on |
|---|---|
| None | 5 |
| Segments, mending and extracts may take half of the reserve | 0 |
| That, and a low disk compacts its oldest segment and those that are half empty | 3 |
| Those, and a group of writes is no larger than the room, which is measured after each | 2 |
| The last two, with the reserve left alone | 6 |

In the runs that stopped with the reserve in use, the bundles' segments had grown into it before any copy was made. No design can serve every burst on the test's disks. Bundles may have 7.5 of their 12 MiB, and the size takes 4 of those. One valid batch has up to 4 MiB, must be on the disks before it is ordered, and frees nothing until then. So it fits only by cutting the topic below its size, or by taking the room that mending and votes need.

**What did not work.**

| Attempt | Result |
|---|---|
| A block skips its batches once a topic has taken a step | Appends stopped on disks of 12, 16 and 18 MiB |
| That, and full disks copy kept events out of the chapters with skipped batches | They stopped on 12, 14 and 24 MiB. Skipped batches are on the disks already, and the copy needs room that they have taken |
| A block orders only so many bytes | Not built. Adding a report could then lower what a block orders, and leaders are timed on all that reports prove |
| A floor inside a chapter | Put off at first, as it seemed to need a new seal. Without it, [many topics filled the disks](topics-fill-disks.md) |

**Found by** the models that reviewed the third release.
