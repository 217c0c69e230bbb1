# Overloaded brokers' debts did not count, so healthy workers lost lanes

**How it showed.** Under a lasting overload beside f liars, healthy workers lost a few lanes for stalling: in 2 of 29 seeds of the simulated case, of which 20 played only its first 19 s, and in both rationed runs of `worst.toml` [at full size](../../decisions/seventh-at-full-size.md#the-tenth-cluster-the-worst-day-levels-off-but-is-never-usual). The seventh rules have these faults, and the first two fixes need the eighth.

Beside two liars that say nothing, a lane is safe only while every slow honest broker's [debts](../../decisions/offered-stalls.md) count at once. In each simulated loss that I traced, the worker had asked all of them, and had only two copies. Their word did not get through.

## What the records showed

At full size, the voter of member 1 was hundreds of blocks behind throughout, so there were three faults.

| Run | Lanes | What the worker had | What the group heard |
|---|---|---|---|
| The earlier | 6, of two workers | Vouchers from too few. One source had begun past the committed offset, and was never sent back, probably because the waiting request already had its voucher. Another was stuck 100 to 250 events short of that offset | Three to five brokers were short. The stuck one's debt did not count, since it was of a committed event |
| | 3, of two workers | Two copies. One source was stuck at the next event. In two lanes, another was 800 events short of it | Two brokers were short, and member 1 said nothing |
| The later | 1 | Two sources from the committed offset, and two that had begun past it until about 3 s before the stall. The lane was in no commit for four of its last six seconds | Five were short, and none owed that event |
| Both | 3 and 5, as `ended` | These were no stalls. In the later run, a worker began to leave 1.2 s after every server was killed. The cluster was back 8.4 s later, and its 10 s ran out. The earlier run lost its three in the same second | |

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A statement was dated by its voter's latest executed block, and refused after 2 s. Voters with slow stores executed 1 to 5 s late, so the most overloaded were the least heard | Debts may be dated up to 8 s back, and count from when they are executed | `TestOverloadedBrokersDebtsCountThoughTheyComeLateOrSeldom` |
| Such a voter also says nothing for up to 3.3 s, as while it installs a checkpoint. That was taken for having paid | A broker's latest statement counts for 6 s, and any earlier one for 2 s as before. One that owes no more says so once | The same, and `TestABrokerSaysOnceThatItsDebtsArePaid` |
| A feed counted each survey as 250 ms. A busy one's came 400 to 800 ms apart, so it needed over 2 s to find a debt, and told of it once a second | It goes by the clock, and tells at every late survey | `TestAFeedWhoseSurveysComeLateTellsOfADebtAtEach` |
| A warned worker left sources where they were, unless a request for vouchers needed them | It starts each again at the committed offset, if that began past it or is short of it | `TestInsistingLetsEverySourceVouchForAllThatIsUncommitted`, `TestInsistingAsksASourceThatTrailsTheCommitForWhatIsNeededNext` |
| Two sources that alone had an event could be dropped as liars, though both liars had been caught | Caught liars count | `TestNoSourceIsDroppedForALoneClaimOnceEveryLiarIsCaught` |

No excuse is new, and each still needs f+1 brokers. A hostile worker cannot make a survey late except by really keeping the feed busy, and a wait still counts only with credit and a clear connection.

## Figures

These are the first 16 s of the lasting overload, with its three members' stores half as slow again. Each row adds to the one above, and any change gives every seed another course.

| | Seeds | Those that lost lanes | Lanes |
|---|---|---|---|
| Before | 15 | 5 | 17 |
| The feed's clock, and the warned worker's sources | 15 | 1 | 12 |
| The latest statement, and caught liars | 12 | 2 | 8 |
| Late statements | 21 | 0 | 0 |
| The same, in fresh seeds | 30 | 1 | 2 |

Delivery was the same, with 2,270 events handled before and 2,310 after. In ten seeds of the whole case no lane stalled, and one seed handed three over for load as the backlog ended. The simulated worst day contains its rogues in 9.75 s. Nothing was run at full size.

**A wrong guess.** I took the workers' own changes of sources for the main cause, since each starts a debt anew. Only the dates on the statements showed that brokers had been saying the right thing all along.

**Options that were not built.** To count a silent broker as short would cover one that is far behind. But beside one that is down, two hostile brokers could then give their workers eight stall ages. To carry a wait over to a new subscription would let a worker earn one on old history.

## Cost, and what remains

- If an honest broker dies while it owes a worker, that counts for 4 s longer. Two tests had used silence to mean that debts were paid, and now state so: `TestALaneIsTakenSoonAfterItsEventsAreOfferedAgain` and `TestDebtsLeaveNothingBehindAndCountForNothingBeforeTheSeventhRules`. `TestDebtsOfBrokersThatGoQuietCountOnlyAFewSecondsLonger` bounds the other case.
- A voter that is over 8 s behind is not heard, and a store that is far behind owes nothing. With two liars and two slow members besides, a lane can still be lost, as the second row's probably would be.
- In the last row's loss, the slow stores took over a second to read a new subscription, and another to owe it, and the lane stalled first. A warning leaves only 3 s. Starting sources again before one was not tried.
- A leave that begins in an outage can run out of time, as the manual says. The lab counts its lanes as lost unless the timetable had no quorum for all ten seconds.

**Found by** the simulator and the runs at full size.
