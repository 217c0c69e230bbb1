# A spare that stands by

A consumer takes f+1 copies. One more broker gathers its lanes and sends nothing until a source is late. A source that is dropped vouches for what it did send. An event is still trusted only on f+1 full signed copies, and no message has a new field, so brokers of every release can stand by.

## The problem

Stores' links are [the wall](eighth-at-full-size.md), in and out together. Workers took 4.5 to 4.9 copies of each event up to that wall, and five sixths of each copy had first crossed between a member's stores. [Three things kept the fourth and fifth](spare-copies.md):

1. A home needs several round trips to begin on a lane, so a spare that is added when it is needed comes too late.
2. A commit wanted the same f+1 sources for all its events. So a late source stayed until the next commit, or its successor sent up to 0.75 s of events again.
3. A new spare was a guess, so it stayed for 2 s.

## The design

| Rule | It replaces | Why no f brokers can spoil it |
|---|---|---|
| The standby has the worker's lanes open past any end. Its home gathers them, and it earns as an owner does. One message subscribes it from the first unverified event, after eight times the usual wait for copies. That is at least 3 ms, and at most the patience | The standing spare and its 30 s | A liar that stands by costs half a patience. It then stays until it is found silent, and is not chosen again |
| No broker stands by that says it is delayed, and none while most do | | That only takes the standby away, and needs an honest broker's word |
| A spare goes after 100 ms without a holdup, or the source that lags then. A trial lasts 300 ms only while some source may be silent | The stay of 2 s, the dropping of laggards, and the dropping of spares on a filling link | One that sends nothing, or keeps a voucher, is still found out |
| A dropped source's receipts are kept, and a commit takes the fewest vouchers that give each offset f+1. Groups have always accepted that | The stay for the next commit, outside a race | If one does not come, a spare sends the events again, as before |
| An idle broker is added only if its answer came within 12 ms of its quickest | | A liar can rule out only itself |
| While most brokers are delayed, and by over 80 ms and four round trips, a consumer behaves as in a backlog. Only [a race](racing-sources.md) or a standstill adds a source | | It takes an honest broker's word |
| Until a wait is stuck there are at most 2f+1 sources. A laggard makes way for another | The exception for spares with a clean record | f+1 of those are honest |

## What it gained

**Whole members in the simulator,** with the delays that 138 crowded machines had: 7 members of 6 stores, 42 workers, and 20,000 events of 1,000 bytes a second. Bytes are for each byte of payload. A copy is 1.18 of those here, since frames are small. "Cold" has no standby, so that no home gathers in vain. The builds are the ones of the time, without the race.

| Case | Build | p50 / p99, ms | Bytes to workers | Between siblings | Frames to workers a second |
|---|---|---|---|---|---|
| Links have room | Before | 52 / 80 | 4.73 | 3.75 | 19,700 |
| | Standby | 54 / 83 | 3.55 | 3.72 | 14,800 |
| Each member has a store that lags by up to 100 ms, for a fifth of the time | Before | 55 / 87 | 4.97 | Not kept | 20,100 |
| | Standby | 57 / 92 | 3.89 | 4.04 | 15,700 |
| | Standby, after half the patience | 56 / 88 | 4.47 | 4.26 | 18,100 |
| | Cold | 58 / 104 | 3.91 | 3.50 | 15,600 |
| Stores' links are nearly full, and 15% narrower for 2 s. Seeds 2 and 3 | Before | 95 / 273, 85 / 180 | 5.43, 5.33 | 4.57, 4.36 | 18,400, 19,300 |
| | Standby | 66 / 110, 71 / 122 | 3.67, 3.79 | 3.78, 3.85 | 15,200, 15,300 |
| | Cold, seed 3 | 67 / 116 | 3.63 | 3.03 | 15,100 |

**Seven workers on real feeds,** in `BenchmarkCopies` and `BenchmarkSpells`, for three seeds. A lane that was not open takes 30 ms to begin. Figures are copies, and the p99 of an event's wait in ms.

| Brokers | Before | Standby | The same, always after 20 ms | Cold, in the first build |
|---|---|---|---|---|
| Each stops for 0.1% of the time | 4.00, 0.7 | 3.01, 0.7 | 3.01, 0.7 | 3.01, 0.7 |
| For 2% | 4.04, 0.7 | 3.26, 4 | 3.13, 16 | 3.12, 31 |
| For 15% | 4.79, 30 | 4.16, 39 | 4.07, 41 | 3.87, 60 |
| For 5%, and two withhold | 4.18, 5 | 3.35, 14 | 3.37, 24 | 3.40, 46 |
| The same, and two drip | 4.32, 18 | 3.35, 19 | 3.36, 23 | 3.33, 51 |
| The same, and two forge | 4.29, 4 | 3.43, 6 | 3.35, 21 | 3.29, 46 |
| Each lags for a tenth of the time | 4.03, 19 | 3.05, 19 | 3.06, 27 | 3.06, 31 |
| For three tenths | 4.05, 49 | 3.14, 41 | 3.15, 43 | |
| The same, and all say that they are delayed, so that none stands by | 4.10, 50 | 3.15, 44 | 3.13, 44 | |
| A tenth, and two withhold | 4.04, 15 | 3.16, 34 | 3.08, 30 | 3.08, 34 |
| A tenth, delayed, and two drip | 4.04, 29 | 3.11, 36 | 3.06, 36 | |

The longest wait for vouchers was 90 to 290 ms, and is 95 to 120. Seven workers whose link had room for only 2.8 copies for a second waited for up to 100 ms, where they had waited for 388.

## On 268 machines

These are single runs. The second cluster had the other changes of that day too, and its hosts lost 55 to 66 cores where the first's lost 31 to 41. Its standby always waited for the whole patience, and it lacked the rule for 80 ms. A copy is 10.7 MB/s from each store at 400,000 events/s.

| Events a second | Build | A store's MB/s to workers | To siblings | The mean wait for copies, ms | Waits over 32 ms | p50 / p99 |
|---|---|---|---|---|---|---|
| 400,000 | Before, on the first cluster | 46 | 37 | 3.0 | 0.1% | 51 / 73 |
| | Standby | 37 | 37 | 6.9 | 1.7% | 45 / 82 |
| | Cold | 35 | 31 | 7.5 | 3.3% | 50 / 99 |
| 600,000 | Before | 73 | 60 | 5.7 | | |
| | Standby | 56 | 59 | 9.7 | | |
| 800,000 offered | Before, which delivered 750,000 | 91 | 97 | 91 | | |
| | Standby, which delivered 800,000 | 93 | 93 | 116 | | |

So below the wall a worker takes 3.5 copies, and a store's links carry 5 to 7% less in all. The cold build saves another 8%, and doubles the long waits. Its acknowledgements were slower too, so most of its p99 is not its own. The standby stays, since it goes anyway once brokers are delayed. Beside liars at the wall the two delivered the same.

**At the wall the copies were back at 4.4.** No broker stood by, but each worker took another that had the block two or three times a second, while its events waited 116 ms for their copies all the same. The brokers' answers were prompt often enough. Hence the rule for 80 ms. In the simulator, with links a quarter too narrow for 3 s, it halved the changes and saved 3 to 4% of the bytes, at the same p99. That case is too far past its wall to show more.

## The prices

- **An event waits for the slowest of three sources, and not the third of four.** That adds 2 to 4 ms to the mean on crowded hosts. A pause of one source costs 3 to 20 ms or more and a round trip, where the fourth copy hid it.
- A consumer whose f+1 sources all fall behind together hears of it only by statuses, after about a second. That took f+2 before, at a worker with stores.
- Where brokers stop for 15% of the time, a worker starts a source 1.3 times a second, and not 0.5 times.
- `TestWorkersOnNarrowLinksCatchUpAfterAnOutage` lost a lane at 8 Mbit/s in the first builds. Just after the outage, a worker added two sources for overdue vouchers before it knew that its link was full, and all five then shared that. The last build passes for four seeds, but no rule was added against it.
- A commit after a change of source has one more voucher, so voters check one more signature. A worker keeps to as many as a group takes without charging for padding, which is four changes with seven members.

## Options that lost

The commit `3e4f5958` has the first build with switches for most of these, and the benchmark of whole members. `99a58920` is the cold build. The two limits on starts were a line each, and were not kept.

| Option | Result |
|---|---|
| The standby sends its heights, so that the worker knows that it is ahead | Not built. That is a frame for each block, and packets cost more than their bytes. To subscribe it blindly takes no longer |
| The standby always waits for the patience | `TestStoresThatAllFreezeBrieflyHardlyLengthenTheTail` had a p99 of 17 ms over the median, against 4 |
| It comes early without stores too | A forger that is 12 ms late was no longer convicted |
| A spare stays for 30 ms, or for 300 | 3.79 and 4.34 copies where brokers stop for 15%, against 3.90 |
| A worker may start only one or two sources a second | Where all say that they are delayed, the p99 was 285 and 176 ms, against 64 |
| No start of a broker that has been late for a quarter of the time | 238 ms against 44 |
| Any answer counts, however late | Near the wall, the p99 was 744 and 503 ms, against 529 and 308 |

## Wrong guesses

- **My first build was worse than the old one near the wall,** at 448 and 358 ms against 192 and 210. Workers changed sources up to three times a second, and each change cost more than the fourth copy had. I blamed the full links, and timed the answers. That helped, but the larger cause was a bug. While most brokers were delayed, a laggard left with a clean record, and was at once due another try.
- A spare first went 100 ms after it came. Where all brokers stop for three quarters of the time, a worker then started eight sources a second. It now counts from the last holdup.
- An overdue commit first had the newer source send everything again. On a full link that source was one of only f+1, so the lane stood still for a second. Its piece now stands until the commit is stuck.
- No spare was first taken while all sources' frames queued. When a site came back and its neighbours' links filled, workers then stayed on those three, and `TestASitesReturnKeepsNoOtherMemberASecondLate` had a p99 of 1,035 ms. To add the standby regardless gave 688, but workers whose own link filled then waited 230 to 1,000 ms, and not 100. To take a broker that answers promptly gives 989 and 100. That test had 744 before this change and the race, and passes narrowly.
- A status that came just after a question passed for a quick answer.

## What else is in a copy

At the full load a frame has about 11 events of 1.7 lanes. These are counted from the format.

| Part | Bytes | For each event |
|---|---|---|
| A frame's signed root, height and time | 130 | 12 |
| A lane's two running hashes, path and seal | 310 | 48 |
| An event's origin and height | 28 | 28 |

That is 9% on top of events of 1,000 bytes, and the rest of a copy is the event's own header and key, and TLS. Origins could shrink to about 5 bytes, and the first hash be left out after a subscription's first part. Together those are 2.5% of a copy, and under 1% of a store's link, for a second format of frames. They were not built. With events of 100 bytes they are 13% of a copy, but links are then far from full, and the cost is the frames, of which there are now a quarter fewer.

## Tests

| Test | Change |
|---|---|
| `TestOneSpareHidesSourcesThatPauseInTurn...` | Replaced by `TestAStandbySendsNothingUntilASourcePauses...`. It allowed waits of 5 ms at four copies, and that allows 25 ms at 3.2, and 50 ms for a commit |
| `TestBesideTwoLiarsAWorkerSettlesOnGoodSourcesAndASpare` | Likewise, as `...AndAStandby` |
| `TestASoundSourceThatMakesWayStaysForTheNextCommit...` | Replaced by `TestASoundSourceThatMakesWayVouchesForItsPart...` |
| `TestBesideTwoLiarsAWorkerKeepsEveryHonestSource...` | It does not count the standby's being added |
| `TestWorkersDoNotChurnWhenEverySourceIsSlow` and `TestSourcesThatAreMerelySlowAreLeftInSeconds` | One case of each now fails, and is [a marked test](../bugs/clients/sources-that-pause.md) |
| `TestWorkersThatShareAFullLinkShedTheirSpares...` | Its workers have spares only at first |
| `TestAWorkerTakesTheBrokersThatAreOnTime...` | All sources but one are late, as before, which is now two |
| `TestASourceThatTrailsIsExcusedOnlyJustAfterAnOutage` | It does not count a race, which is drawn by lot |

`TestLiarsThatBeginToWithholdABacklogAreReplaced` failed for 5 seeds of 12 before this change, since a liar that had sent a little was found only by a second wait of 2 s. A holdup now counts such a source as lacking.
