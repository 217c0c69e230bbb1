# One stuck group stopped every topic

## How it showed

A member never committed in its group and went on writing to that topic. The disks filled, and no topic took an event.

It was also read, and then reproduced, that the reserve runs out afterwards. With a checkpoint every second and 512 lanes, a cluster with disks of 48 MiB could not approve a proposal ten minutes after it had filled.

## Cause

A full disk refuses every bundle, and cannot tell topics apart. Checkpoints went on falling by time, and each left a chapter in the reserve.

## Fix

Under the fourth rules, reports say how much room a disk has, and execution takes the figure of f+1 brokers. A topic that keeps expired events for a group takes no batch once that room is under what the other topics may still use, plus an eighth of `retention_bytes` and two checkpoints. No topic is held back while the room exceeds all that is kept. One that is past only its age is held back only when the room is also under an eighth of that. The batch's sequence stays unused, so its producer waits and sends it again each second.

Once f+1 disks are down to their reserve, no checkpoint falls by time unless it would file or free something.

## Tests

`TestOneMembersStuckGroupStopsNoOtherTopicsAppends`, `TestAHeldBackTopicTakesItsWaitingEventsOnceItsGroupHasGone` and `TestAClusterThatHasLongBeenFullCanVoteToFreeItsDisks`.

## Cost

It needs the vote. A producer's sends stay in order, so those to other topics wait behind a held-back one. Producers of earlier releases try again up to four times a second. A group's outage can be ridden out for less long where there are several topics. The room travels in the report's `bundle_bytes`, since a report with a new field would count for this build and not for older ones. Speed was not measured.

## What did not work, and what is left

The reserve lasts longer, but not for ever. A checkpoint still falls every 4,096 blocks, because vote logs are freed only at one. That is about every 27 minutes in an idle cluster, against every minute before. Dropping those chapters would need all older history to be copied into extracts first, for which a full disk may have no room. A cluster of one topic is never held back, so it can still get there.

## A second try at breaking it

The reserve can go much faster than by idle blocks. Whole blocks also cause a checkpoint, so one member's large requests do, even though execution refuses them. With disks of 48 MiB and 4,096 lanes, a hundred requests of 500 KB left the cluster unable to approve a proposal. `TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfCheckpoints` is marked for it.

No fix was attempted, since none is small. Vote logs need checkpoints, and each chapter proves the one before it, so an empty one cannot be left out. A checkpoint would have to replace an empty chapter before it, which changes the chain that repair and recovery rest on.

**Found by** the models that reviewed the third release.
