# An owner waits for a sweep that brings less than arrives

**How it showed.** Seeds 9400444 and 9401130 broke `lanes-on-time` at 5074838b and b2639701. They were two of 1,200 fresh seeds. In the first, eight lanes moved from a slow worker to two healthy ones, four seconds behind. For the next minute each lane got one block's events a second while five blocks arrived, and the lanes ended 54 s late. In the second, one lane was 17 s late. Nothing was lost.

**Cause.** In the first seed a member's spools held 33 KB in all, so [the sweep's](../../decisions/sweeping-from-memory.md) lead was about 230 bytes a lane. It brought a block's events, had its lead, and rested until the next survey, a second later. An owner waits for the sweep until that has brought nothing for two seconds. Each trickle began that time anew, so the owner never read its events from their bundles. By reading, real servers can meet this if an eighth of their spools holds less than a second of the late lanes' events.

Both seeds pass if owners never wait for the sweep. Any change deals a seed anew, so that is weak evidence, and only the first seed was traced.

At 8a5b2a5d, seven of 5,000 fresh seeds broke the same check beside a slow worker: 9501945, 9502315, 9503504, 9504182, 9504345, 9504752 and 9504952. So did seed 2055. None was traced, and only three of the seven name small spools in their plans, so there may be another cause. Seed 9504197 broke `progress`, with spools of 1 KiB and no slow worker. After a split, a group went on handling a few events at a time, and was still at row 588 of 1,244 after a minute.

**Why it is open.** An owner could stop waiting whenever it loses ground. But that is also so in a real overload, where reads by owners cost the disks ten times as much as the sweep's. Or a sweep that rests only because it has its lead could survey again at once, but its pace counts each survey as a second. Neither change was built or measured.

**Test.** `TestAnOwnerCatchesUpThoughTheSweepBringsLessThanArrives` is marked. Seed 9400444 passes at ac7bc1ea, with the feed's wait and the sweep unchanged.

**Found by** the check of the promises, by a model that did not write the code.
