# An emitting group had no room for the results that would free the disks

**How it showed.** A group stopped, and its topic grew until it was [held back](stuck-group-stops-other-topics.md). When the group came back, its results filled the disks before its commits had freed anything, and it stood still for good. In the simulator, four sizes of retention were each tried with plain results, with doubled ones, with one lane 10 s late, and after 90 s of waiting. It stuck in 9 of those 16.

**Three causes.**

1. The room that was kept for other topics went by their present limits. But a lone busy topic's limit is the whole retention, and shrinks as others grow, which frees nothing while it is stuck. So no room was kept for the topic of results. Under the fifth rules, a stuck topic counts as using only an equal share.
2. With a small retention, one batch of results could be larger than all the room that was kept. That is now at least two bundles.
3. A disk counted released segments as room, but used one again only for a bundle that fitted in it. With 11 MiB in small ones, a bundle of 3.5 MB was refused for ever. They now make way. This needs no vote, and any large batch could meet it.

The first two took the 9 to 2, and the third to none.

**Tests.** `TestAnEmittingGroupDrainsAHeldTopicThoughOneLaneIsLate` and `TestReleasedFilesMakeWayForALargerOneOnAFullDisk`.

**Rejected on paper.**

| Option | Why |
|---|---|
| Let results into the disks' reserve | A hostile worker could use it up, and a relay's stream would still wait behind other bundles |
| Take results only from the lanes that hold the oldest step | The owner of one lane could then keep all the others late |
| Cut the topic of results below its size meanwhile | A stuck group could erase another topic's history |

**Cost.** Where topics share the retention, a stuck one is held back sooner, though never before it is past its size.

**What no rule can give.** Results need room. If another program has filled more than f disks, or they never had room for the results' share beside the stuck topic's size and a lane is stuck too, it takes a vote or more disk. A group that emits to its own held topic needs a vote for a larger size. Those are the second part of row G3 of the list of known faults, and are open. The marked `TestAGroupCanDrainAHeldTopicThatItEmitsTo` shows the last. Letting such results through was rejected on paper, since one hostile worker could then fill every disk with 3.5 MiB for each event.
