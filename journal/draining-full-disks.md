# A full cluster must be able to drain

## The problem

A group started 2.3 million events behind, on machines whose disks hold 16 s of the load, and every disk filled. Appends then stopped, as they should.
But the group never finished: the lab found the last second of acknowledged events undelivered 20 s later, and so nothing was ever freed.

Nothing was lost. Each of those events was on five disks, but not on the same five. Every broker had refused a few late bundles that others had
stored, and had no room to fetch them. I had tested one full broker, and four full brokers with no group, and never this.

`TestAGroupThatFilledEveryDiskDrainsThem` makes it happen in simulated time, by cutting each relay off from two brokers. It failed on six seeds of six.
I expected one cause, and there were five, each hidden by the one before:

| Cause | Change |
|---|---|
| A source that met a gap waited there for good, even once others had supplied the event | With every broker asked, the consumer has it go on from past the gap |
| A commit needed three brokers that each had *all* its lanes' ranges. One such commit blocked every later one | It is cut at the first gap, and to one lane if need be |
| History goes only at a checkpoint, and a cluster that takes no bytes makes one a minute | One falls a second after groups let go of history that is past the size |
| Mending stopped *before* new bundles did, and backed off for 8 s, so waiting appends took all that was freed | New bundles stop first, and mending starts as soon as there is room |
| One kept bundle holds a whole segment, and segments had grown to a sixth of the disk | They stop at a 32nd |

## Options

1. **Only the consumer's steps.** They need no room, and work with two liars among the five holders. But they made about one event a second a lane, as
   each step is a commit. Kept as the last resort, and because the first step frees nearly everything.
2. **Vouchers by range, gathered from whoever has each part.** One commit would do, but with bundles missing in turn it would carry hundreds. Not built.
3. **A full broker borrows missing bundles into memory.** No change to clients, but a second cache, which lanes out of step would thrash. Not built.
4. **Room kept for mending.** Half the reserve again, so 512 MiB of a large disk. Chosen, with 1.

My first try at 4 counted a prepared, empty segment as used, and so refused bundles with a third of a small disk still free. An older test caught it.

## What is left

The newest block is never dropped for size, and after a stall it can hold all that producers resent, up to 32 MiB for each relay. A disk that is not
much larger than that stays full until `retention_age` passes. [room-for-votes.md](room-for-votes.md) has the later cure.
