# Floods and pauses cost honest workers lanes, and gave hostile ones too much

## A pause in events doubled a staller's time

**How it showed.** An owner that dripped in one ordinary lane kept it for 16 stall ages once events stopped, where 8 are promised.

**Cause.** The longer patience is for lanes that are busier than most. It was given to any owner that committed more than a usual lane got, which is true of every owner while nothing comes.

**Fix.** Under the sixth rules, a lane remembers whether it has got more events than the middle lane since it was last on time. Only such a lane has the longer patience. Counting how long an owner had been slow while events came was rejected on paper, since it would miss a single short burst.

**Tests.** `TestAPauseInEventsGivesAnOwnerThatStallsOneLaneNoMoreTime` and `TestAfterABurstOnlyALaneThatGotMoreThanMostHasTheLongerPatience` fail without the fix.

**Cost.** An honest owner that is far slower than the rest with its last ordinary lane of a backlog loses it after 8 stall ages, without blame.

## A flood of sessions kept what it won in a small group's overload

**How it showed.** A member with 26 of a group's 32 workers still had 104 of 128 lanes, eleven minutes after the others' handlers had recovered.

**Cause.** An overload eases the ceiling on a member's lanes. A small group never tried without that easing while the load lasted, since an honest lopsided one would be late every five minutes.

**Fix.** Under the sixth rules, it does try once most of the other members' workers state speeds that would do. It goes back a step in each 60 stall ages, as a large group does. A Kafka consumer that keeps up states no speed, so a group of those still waits for its load to fall.

**Tests.** `TestAFloodOfSessionsKeepsNothingThatItWonInASmallGroupsOverload` fails without the fix. Its workers now state their speeds, as real ones do. `TestAFloodOfSessionsKeepsNothingThoughWorkersStateNoSpeeds` is marked for those that do not. `TestASmallGroupKeepsItsStepWhileItsWorkersSayThatTheyNeedIt` guards the honest case, beside two liars.

**Cost.** If most of the smaller members overstate their speeds, the group is late for some seconds every five minutes.

## A member that once had 35% of the lanes

That was seen briefly, in one run with a recovery, whose record is gone. A recovery ends every session, and the first workers back get all the lanes until others can take them, which would explain it. Six seeded runs of the model, with a flood of sessions and a staller, had no member above a third from the block in which the last worker was back (`TestOnceAllAreBackFromARecoveryNoMemberHasOverAThirdOfTheLanes`). It was not tried on real processes, nor with a flooder that is slow to hand lanes over.

## An argument that no fix can exist for the rest

Each has a marked test. In each, the cluster sees the very same requests at the same times in a second run, in which a promise requires what the test forbids. To wait is to break that promise, and there is no request to refuse.

| What happens | Marked test | The second run |
|---|---|---|
| A lasting flood moves an honest owner's lane | `TestALastingFloodTakesNoLaneFromAnHonestWorker` | The owner could keep up, and holds back on purpose, while others could keep up too. Its lane must move within 16 stall ages. Refusing the flood would let that owner stop an honest writer |
| A flood of half the lanes has an honest member held back | `TestAFloodOfHalfTheLanesHasNoHonestMemberBlamed` | In seed 150, one honest member falls behind beside two hostile ones that keep up. With the roles exchanged, that is `TestAMemberThatFallsBehindWhereMostLanesAreBusyIsHeldBack` |
| A worker that pauses for 2 s with its member's broker loses its session | `TestAWorkerThatPausesWithItsMembersBrokerKeepsItsSession` | The site is lost, and its lanes must move after half the timeout. Keeping the session without its lanes would be no better than joining again |
| A worker whose commits alone are lost for 18 s loses its session | `TestAWorkerWhoseCommitsWaitEighteenSecondsKeepsItsSession` | [They are lost for good](../brokers/requests-vanish.md), and its lanes must move. A later limit would only need a longer test, and its events are already three stall ages late |

After [three earlier attempts](../private-topics/hostile-writer.md) on wide floods, I tried sparing an owner that did at least half as much in a late lane as f+1 members did in theirs. That cleared one seed of the three, since in the others too few members were late at once. It would also have let one slow honest lane excuse hostile owners, so it was not kept.

An independent reviewer (a model) broke this for the last three rows: on paper, blame could wait until f+1 other members have kept up with the very lanes that were moved, a paused worker could keep its session and get its lanes back, and commits could travel with the heartbeats that do arrive. So it is open. An independent reviewer (a model) tried stated speeds and slowing the writer for the first row, and found no fix.

## Attempts at putting blame off

Each of these spared some owners the blame for a lane that was taken. None was kept.

| Who was spared | Seeds of the three that still fail |
|---|---|
| A lane's first owner, if the lane got over twice what it committed and was not neglected | 132 |
| Any such owner | 132 |
| An owner that committed over twice what f+1 members kept up with in any lane | 132 |
| Any owner that did not neglect the lane | None |

All four failed `TestAMemberThatFallsBehindWhereMostLanesAreBusyIsHeldBack`, in which 158 lanes then stalled in three minutes. That group has three members, so f+1 others can never keep up with anything, and the reviewer's rule would never blame the slow one. The reviewer's other two remedies are untried.

**Found by** the models that reviewed the fifth release.
