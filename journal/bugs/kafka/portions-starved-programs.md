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

**Cost.** A listener that pays for each record has polls of 4 s, where it had 1 s, so its handoffs take longer. A program with slow polls takes up to a minute to reach large answers after it joins. One that pays for each lane, and needs 4 to 5 s for them all, is still held to fewer lanes with one record each. One that naps for 10 s between polls is cut to one record, and its answers then double at every second poll.

## Waiting for bytes

A consumer with `fetch.min.bytes=10000` and a wait of 10 s handled nothing in 40 s on a quiet topic, and lost its lanes for stalling. The gateway held its records for the whole wait, and the group counted their age against it. An owner's uncommitted records are now held for at most half a turn, which by default is Kafka's usual 500 ms. The same consumer then handled all 71 events and kept its lanes. `TestAConsumerThatWaitsForManyBytesGetsItsFewRecordsInTimeToKeepItsLane` failed before.
