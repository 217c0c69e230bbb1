# An own group, a stopped group or a slow store slowed a group's drain

**Found by** a model that read the code. Each of the six was then reproduced on simulated hosts.

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| A feed took any group whose subscriptions were not far behind for one on time, and made late groups yield to it. An own group needs no vote, and can subscribe past a lane's end | Beside such a subscription, a late owner got 26 MB in 2 s, and 55 without it. It now gets all 110 | The voter says which groups have a rival, by voted groups' commits | `TestAVotedGroupsBacklogGoesAsFastAsItCanBeHadUnlessItHasARival`, `TestOnlyAVotedGroupThatHasCommittedInTimeIsARival` |
| A stopped group filled the spools, which then took no new events for any other group | A group on narrow links had 0.84 of its backlog read back from siblings or disks, and 0.37 with no stopped group. It now has about 0.3 either way | A file that no leading group with workers needs gives way to that group's new events | `TestWhatOnlyAStoppedGroupNeedsGivesWayToTheLeadingGroupsNewEvents` |
| The sweep dealt lanes with no owner by their numbers, so a store that had been cut to nothing still got its part, and the sweep waited for it | The sweep and the homes chose different stores for one lane | The sweep sends a lane to the home that has its newest events, and so follows the homes' choice. A working group's lanes go only to their owners | `TestALaneWithNoOwnerIsSweptToTheHomeThatGathersIt` |
| An owner's patience for the sweep was never renewed | In its second backlog it read all 128 events from their bundles | Reaching the lane's end renews it | `TestAnOwnerWaitsForTheSweepInItsSecondBacklogAsInItsFirst` |
| A step that was being read when its home went counted as held for 4 to 8 s | 10 of 20 events were swept | A home's going is treated as a spool's loss, and such a step is dropped | `TestAStepThatWasBeingReadWhenItsKeeperWentIsSweptAgainAtOnce` |
| A feed divided its counts by 250 ms, however late its survey came | With surveys a second apart, rates were four times too high | It divides by the time that passed | `TestRatesGoByTheTimeBetweenSurveysThoughOneComesLate` |

**What remains.** A slow store still paces the sweep of the bundles that only it has, and of a lane that no home has gathered yet. A spool with no room on its disk does not give up a stopped group's events in memory for another's new ones.

**Cost.** A stopped group loses spooled events when another needs their room, and they are swept again when it starts. A survey has one more number for each lane of a topic whose groups differ. [Serving a backlog](../../decisions/serving-a-backlog.md) has the rest.
