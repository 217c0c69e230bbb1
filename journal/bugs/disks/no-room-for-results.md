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

## A group that emitted to its own held topic

The topic took no results until the group had committed, and the group could not commit without them. Letting all such results through was rejected on paper, since one hostile worker could then fill every disk with 3.5 MiB for each event.

Under the sixth rules, the results of a held topic's voted groups go in until a held topic has grown by an eighth of its size since it was held. Whatever they free makes room for more. That also serves two groups that emit to each other's topics. `TestAGroupCanDrainAHeldTopicThatItEmitsTo` and `TestAGroupThatEmitsToItsOwnTopicDrainsItOnceItIsHeldBack` fail without it, and `TestResultsAddOnlySoMuchToAHeldTopic` shows the bound. It costs that eighth, and one batch, of the disks' spare room.

## An argument that no fix can exist for the rest

A group still waits for a vote or more disk if its results need more room than there is before they free any. `TestAGroupGoesOnThoughItsResultsOutgrowTheRoomForThem` is marked for that. A commit counts only if its results are stored, and no input may go until it is committed. So for any disk there are results, or a lane that is late enough, for which the group can go on only by dropping results, removing events early, or taking other topics' room. To wait loses nothing, and to refuse would only end the workers as well.

An independent reviewer (a model) broke this: on paper, a group's vote could bound its results for each event, and a topic could be held back as soon as its waiting events' results would not fit, so that the room is there before the input is acknowledged. So it is open.

That would take a new setting for every emitting group, and is untried.

**Found by** models that worked on the project, in the simulator. Which of them first saw it was not recorded.
