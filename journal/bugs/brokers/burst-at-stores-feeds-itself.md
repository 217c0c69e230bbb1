# Stores pulled what their relays were still sending

## How it showed

After a burst or a power loss, a group fell further behind for a minute, on links with room for twice the load.

## Cause

A voter had its stores pull a bundle once its relay had been silent for 250 ms, or the bundle was a second late. On a full link both are normal. Each pull then crossed the link beside the relay's own copy, and made the next bundle later still.

## Fix

The voter times each relay, from when other members have a bundle until the relay brings it, even if it has been pulled meanwhile. It waits for twice the lateness that the relays of f+1 members show at most of its stores, up to 8 s. Only a relay's next bundle counts, so a dead one never looks late, and f liars cannot raise the figure past an honest relay's. Pulls that are slow even from the quickest peer count as the same sign. A pull is not put to a second peer before that lateness has passed either.

## Tests

`TestAGroupGainsOnceABurstAtStoresIsOver` and `TestAGroupGainsAfterAPowerLossOnSlowLinks`. All seven cases of `TestOverloadPasses` now run, and none lost a lane. Three still miss a goal of speed: in `PowerLoss`, delays were normal after 16.7 s against a goal of 10.

## Cost

While a member's links are behind, a relay that withholds a bundle delays that member by up to twice an honest relay's lateness. Speed on real machines was not measured.

## What did not work, and what is left

In the burst, the backlog still grew when only the limit of a second was lifted (from 14,053 to 18,611 events), when only the need for over f late members was dropped (15,652 to 21,309), and with both (15,652 to 17,819). It shrank once a second of silence was allowed too, but one liar could then have held a broker for ever.

## A second try at breaking it

Eight seeds of the power loss were played. Six lost lanes, and seed 8 lost 95 and was still 3,442 events behind after a minute. Answers between a member's stores waited for seconds behind pushed events, whose bytes were arriving. The stores took that for a cut, one was set aside, and its member fetched its history again over the same full links. A live read also gave up after 100 ms, and its events were then read a second time.

A link between stores now counts as heard while its frames are slow to arrive (`TestSiblingsOutwaitALinkWhoseBytesAreArriving`). So a store that freezes on a crowded link is noticed up to a second later. All of twelve seeds then caught up within 30 s, and eleven lost no lane.

Seed 9 still lost two lanes as stalled. Pushing nothing while the link is 250 ms behind left a smaller backlog in four of five seeds, but seed 9 still lost a lane, so it was not kept.

On a later build, seeds 1, 4 and 7 lost lanes, and 6 and 8 to 12 did not. Every lane that was asked back had had next to no work, which shared trouble does not excuse. In seed 7, its reads had waited 6 and 9 s for their turn at two stores, where each read took 0.1 to 1.7 s over the full links. Two attempts failed. With smaller reads for a lane that had waited long, one seed of eight still lost a lane. With 32 reads at once as well, in place of 8, another seed of eight lost two. In both, the longest waits were still about 5 s or more. Excusing such a lane would let a hostile owner stop its lanes whenever the others are behind.

## Why those lanes waited, and why they were taken

A trace of the reads and the verdicts showed three causes. Seeds 1, 2 and 4 lost lanes before any was removed.

| Cause | Fix | Seeds that still lost lanes |
|---|---|---|
| A member with at most one late lane in 64 has eight stall ages for them. The count took in the 50 lanes that shared trouble excused, so a starved lane had less time than in a calm | Only unexcused lanes count while trouble is shared | 10, 12 and 13, of 1 to 14 |
| A store shared its recent reads among members by the bytes that each had room for. Each takes a trip whatever its size, so a member with ample credit got a sixteenth of the turns. One read waited 8.5 s behind 66 others, and another 0.5 s behind 103 | Members take turns read by read | 5, of ten that were played |
| Events and vouchers also wait on the full links to workers. Most members then had five to eight lanes with no commit, where four were allowed | A member may have twice as many more as the member with f others above it, while they are not twice as late as that one's | None of 1, 4, 5, 8, 9, 11 and 14 |

The first and the last need the fourth rules. `TestTroubleThatAllShareTakesNoPatienceFromAFewLanesThatGetNothing` and `TestOwnersTakeTurnsAtRecentReadsWhateverTheirCredit` failed before. The former also shows that more lanes, or a longer stop, still move.

A hostile member can now stop that many lanes for eight stall ages while the others are behind. A member that alone gets nothing in many lanes, or that is held back, looks just like such a one and can still lose them. Speed was not measured.

## One lane's voucher held up the commit of all the others

Later changes gave the seeds other runs, and three of twelve lost lanes again. In seed 9, a worker had handled 41 events of the lane that it lost, and could not commit them.

**Cause.** A worker has one routine commit out at a time, and that needs the same f+1 sources for all its lanes. But each store reads a backlog lane by lane, in its own order, and a read can wait 10 s for its turn. So each lane had f+1 copies long before any f+1 sources had sent them all. That commit waited 8.4 s, and meanwhile all the worker's lanes seemed to get no work, which was more than the few that a member is allowed.

**Fix.** Once its routine commits have waited a second for vouchers, a worker commits what some f+1 sources can vouch for at once. It picks them for the lane that has gone longest without a commit, and leaves out any that owes a voucher. The commit that was held up goes on waiting, since that is what brings spares, and is made again without what the group has by then. This needs no vote, and changes no bound on hostile owners.

**Tests.** `TestAWorkerKeepsItsLanesWhileEachSourceIsLateWithAnother` lost three lanes before. `TestAPowerLossOnSlowLinksCostsNoLane` has lost its mark, and its case was played with more seeds:

| | Before, seeds 2, 3 and 5 to 14 | After, seeds 1 to 24 |
|---|---|---|
| Seeds that lost a lane | 3 of 12 | 0 of 24 |
| Seeds with a lane that counted as getting next to no work for a stall age | 8 of 12 | 0 of 24 |
| Longest time that a lane with events had no commit | 16.2 s | 12.0 s |

**Cost.** In a backlog, a worker asks for more vouchers and makes more commits, about one for each commit interval. Two that race can add some bytes to history that no event needs. Speed was not measured.

**What is left.** A lane can still wait about 10 s for its f+1 copies. If brokers send a worker nothing of many of its lanes for longer, while other workers go on, those lanes move. The group sees only offsets, and they are the same as when a hostile owner stops those lanes, where the manual promises a move. No seed came to that. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise), whose bound `TestAWorkerThatGetsNoEventsLosesOnlyItsLanesAndNoEvent` tests.

**Found by** the models that reviewed the third release.
