# Small answers starved programs with a fixed cost, and `fetch.min.bytes` cost a consumer its lanes

An independent tester (a model) found both, in [fixes](../../decisions/kafka-ordinary.md) that no release had yet.

## A fixed cost

**How it showed.** A Java consumer spent a fixed time on each poll, and then committed. The load was 100 events a second.

| A poll takes | Lag after 45 s at the last release | With portions | Now |
|---|---|---|---|
| 1.2 s | 283 | 4,362 | 365 |
| 0.3 s, with three quiet topics in the group | 85 | 4,081 | 89 |
| 50 ms for each of its lanes, of 32 | 265 | 3,690 | 345 |

**The cause.** The portion put all of a poll's time down to its records, so above a turn it fell to one record. It was also divided among the group's topics, even quiet ones, and dealt one record to a lane.

**The first fix,** which the last column shows, kept the aim of one turn for the records' own time. The portion doubled and was cut in turn, so that two sizes gave the fixed cost, and a slow consumer got several records of each lane. Another tester (a model) broke it twice. A first poll of one record cut the portion to one for good, and the lag was 4,483. And at 100 ms for each of 32 lanes, the portion settled at about 10, before lanes could be told from records, and the lag was 4,073.

**The fix.** The portion now grows for as long as a poll would end within four fifths of the group's patience, whatever the time is spent on. Two sizes still give the fixed cost, which speeds that up and covers a fixed cost above the aim. An answer that the portion did not bind cuts it no lower than its first size, and all topics share it. The rule for dealing several records to a lane is gone.

| A poll takes | Lag after 45 s | Records in the last poll |
|---|---|---|
| 100 ms for each of 32 lanes | 519, and 734 at the last release | 250 |
| 200 ms for each of 16 lanes | 3,436 | 336, and still doubling |
| 2.5 s, from a first poll of one record | 1,006, and 582 at the last release | 500 |

**Test.** `TestAnswersFitWhatAProgramSpendsOnEachPollLaneAndRecord` has these cases. The portion that it replaces failed six of its first seven.

**Cost.** A listener that pays for each record has polls of 4 s, where it had 1 s, so its handoffs take longer.

## Slow lanes and long naps

**How it showed.** The same testers found two programs that still got a trickle. One pays for each lane, and needs 4 to 5 s for them all. The other naps for 10 s between polls.

**The cause.** While each lane gets one record, a cost for each lane looks like one for each record, so the first stopped at 28 records in 28 lanes. The second's answers only doubled at every second poll, from the least size, even once its time was known to be fixed.

**The fix** has two rules.

- A portion that can grow no more tries the same records in a quarter of the lanes (`consumer/depth.go`). That cannot lengthen a poll. If the pace rises by half, the depth stays, and otherwise it goes back for a minute.
- Where most of a poll's time is surely fixed, the portion may grow fourfold from the larger of its two sizes. If that time is over the group's patience, no portion could save the consumer's lanes, so its records may take half as long again.

These are from Java's client on three shared cores, with one run each.

| Program | Last release | Before | Now |
|---|---|---|---|
| 140 ms for each of 32 lanes: lag after 45 s at 100 a second | 751 | 4,019 | 965 |
| 4.5 s a poll: lag after 45 s at 50 a second | 651 | 1,922 | 1,048 |
| Polls of 3 s and naps of 10 s: committed, of 2,000 | 1,542 of 2,100 | 74 | 1,467 |
| Polls of 100 ms and naps of 10 s: committed, of 2,600 | 1,659 of 2,100 | 56 | 1,580 |
| 200 ms for each of 16 lanes: lag | Not run | 3,436 | 1,057 |
| 2.5 s, from a first poll of one record: lag | 582 | 1,006 | 543 |

**A wrong first try** trusted the line through two sizes. A listener at 30 ms a record, whose database hung for four polls, then looked like a napper, and got a poll of 36 s. So a time is surely fixed only up to the quickest poll that the consumer has ever had. The same case showed that the earlier doubling went on after such a hang, to a poll of 10 s. A larger answer that is clearly quicker now voids the line, and the longest is 5.2 s.

**Tests.** `TestAProgramWhoseLanesTakeNearlyTheStallAgeGetsLargeAnswers` has lost its mark. Three of the four new cases of `TestAnswersFitWhatAProgramSpendsOnEachPollLaneAndRecord` failed before, and the fourth holds a dear listener to its aim through the trials of depth.

**Listeners.** Java's defaults at 100 records a second repeated nothing. With 30 ms a record and a burst of 3,000 beside three quick members, 10 of 13 runs repeated records, 297 at most, and so did 3 of 9 runs of the build before, 132 at most. Only three pairs ran side by side, and the machine's load varied. Three of the 13 were traced, the worst among them. Neither new rule had acted, and no mean poll took 2 s, so that gap has no known cause. The repeats came with lanes that were taken at the end of [a stall's notice](../../decisions/notice.md#what-remains).

**Cost.** A program with slow polls still needs four to ten of them to reach large answers. A listener with more lanes than it can handle records in 4 s gets three quarters fewer lanes in two polls of each minute. One whose first polls all hang for over the stall age is taken for a napper, and gets one or two large answers.

## Waiting for bytes

A consumer with `fetch.min.bytes=10000` and a wait of 10 s handled nothing in 40 s on a quiet topic, and lost its lanes for stalling. The gateway held its records for the whole wait, and the group counted their age against it. An owner's uncommitted records are now held for at most half a turn, which by default is Kafka's usual 500 ms. The same consumer then handled all 71 events and kept its lanes. `TestAConsumerThatWaitsForManyBytesGetsItsFewRecordsInTimeToKeepItsLane` failed before.
