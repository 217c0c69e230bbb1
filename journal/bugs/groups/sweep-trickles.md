# An owner waits for a sweep that brings less than arrives

**How it showed.** Seeds 9400444 and 9401130 broke `lanes-on-time` at 5074838b and b2639701. They were two of 1,200 fresh seeds. In the first, eight lanes moved from a slow worker to two healthy ones, four seconds behind. For the next minute each lane got one block's events a second while five blocks arrived, and the lanes ended 54 s late. In the second, one lane was 17 s late. Nothing was lost.

**Cause.** In the first seed a member's spools held 33 KB in all, so [the sweep's](../../decisions/sweeping-from-memory.md) lead was about 230 bytes a lane. It brought a block's events, had its lead, and rested until the next survey, a second later. An owner waits for the sweep until that has brought nothing for two seconds. Each trickle began that time anew, so the owner never read its events from their bundles. By reading, real servers can meet this if an eighth of their spools holds less than a second of the late lanes' events.

Both seeds pass if owners never wait for the sweep. Any change deals a seed anew, so that is weak evidence, and only the first seed was traced.

At 8a5b2a5d, seven of 5,000 fresh seeds broke the same check beside a slow worker: 9501945, 9502315, 9503504, 9504182, 9504345, 9504752 and 9504952. So did seed 2055. None was traced, and only three of the seven name small spools in their plans, so there may be another cause. Seed 9504197 broke `progress`, with spools of 1 KiB and no slow worker. After a split, a group went on handling a few events at a time, and was still at row 588 of 1,244 after a minute.

On real processes, with `spool_bytes = "1MiB"` and 24 MB/s, a backlog grew from 197 to 382 MB in 25 s. A tester found that, and a stalled seed with spools of 1 KiB.

**Fix.** There were three limits, and each has its change.

| Limit | Change |
|---|---|
| The sweep brought one lead a second | When a rest ends with an owner at a hole, the next is a quarter as long, down to 5 ms and 20 µs for each late lane. Otherwise it grows by a quarter, up to the usual second. The pace of yielding lanes now goes by the time between surveys |
| It has only half of a spool's memory under way | Owners do not wait for it if that memory holds under 100 ms of what is appended |
| Any trickle renewed an owner's patience | Steps that are half a second apart do not |

An idle group's empty lanes also no longer shorten the others' lead.

These are events handled over events that arrive, in the simulator, with quick disks and one seed.

| A spool's memory, KiB | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Before | 0.32 | 0.54 | 0.88 | 1.6 | 3.8 |
| With shorter rests, and the rule for patience | 0.66 | 1.4 | 2.7 | 5.9 | 11 |
| And owners that do not wait | 11 | | 6.0 | 6.0 | 11 |

With the second row's changes, the real backlog of 207 MB was gone in 14 s, at 43 to 45 MB/s, in one run on crowded cores.

**Options that lost,** by argument. An owner could stop waiting whenever it loses ground, but that is also so in a real overload, where its own reads cost the disks ten times as much. A fixed rest of 100 ms only raises the cap tenfold, and costs every backlog ten surveys a second.

**Cost.** A hostile owner can keep the rests at their least, which by the constants is about 11 surveys a second with 4,096 late lanes.

The lasting overload's worst later span seemed to fall with this fix, but seeds 2 and 3 had 0.81 and 0.85 of the peak just before it, and 0.86 and 0.80 just after. Both had 0.97 at the earlier `62d17169`. Two seeds cannot tell that from chance.

**Tests.** `TestABacklogDrainsThroughTinySpools` and `TestAnOwnerCatchesUpThoughTheSweepBringsLessThanArrives`.

**Found by** the check of the promises, by a model that did not write the code.
