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

**The fix.** The portion now doubles until its records take over a turn, and is then cut by at least a third. Two sizes give a line, and so the cost of a poll that has no records, which is no longer counted. All topics share one portion. A slow consumer gets several records of each lane, so that a cost for each lane shows as a fixed one.

**A hole in that fix.** Another tester (a model) started such a program on a quiet topic. Its first poll had one record, so its portion was cut to one, and no second size ever came: the lag was 4,483. An answer that the portion did not bind now cuts it no lower than its first size, and a portion of one tries two if that would be in time.

**The option that lost,** on paper, was to aim at a longer poll. Any aim leaves a fixed cost just above it that shrinks the portion to one record.

**Test.** Seven of the eight cases of `TestAnswersFitWhatAProgramSpendsOnEachPollLaneAndRecord` failed before.

**Cost.** A listener that pays for each record has polls of up to two turns, where it had one. One with a fixed cost takes 10 to 50 s to reach large answers after it joins.

## Waiting for bytes

A consumer with `fetch.min.bytes=10000` and a wait of 10 s handled nothing in 40 s on a quiet topic, and lost its lanes for stalling. The gateway held its records for the whole wait, and the group counted their age against it. An owner's uncommitted records are now held for at most half a turn, which by default is Kafka's usual 500 ms. The same consumer then handled all 71 events and kept its lanes. `TestAConsumerThatWaitsForManyBytesGetsItsFewRecordsInTimeToKeepItsLane` failed before.
