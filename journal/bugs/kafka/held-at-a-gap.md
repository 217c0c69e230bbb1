# The wait at a gap ended kafka-go's consumers, and let a reader starve one

An independent tester (a model) found both on real processes, just after [that wait](../../decisions/kafka-one-connection.md) was built. No release had them.

## kafka-go

**How it showed.** With kafka-go's defaults and a `CommitInterval` of 1 s, all connections were cut three times, 8 s apart. Events waited up to 27.5 s. In a like run the sixth release's waited up to 8.1 s.

**The cause.** The readers dialled again at once, and were held at the gap for their whole `MaxWait` of 10 s. The commit that would close it could not come, since kafka-go dials its coordinator again only when its readers have stopped. So the consumer ended, and its next join was refused and put off for 5 s more.

**The fix.** A fetch with a lane at a gap is answered within half a second. The longest wait was then 5.8 s. kafka-go takes that early answer for a broken connection, and dials again, which loses it nothing.

**Test.** `TestAFetchAtAGapIsAnsweredBeforeItsConsumerMissesAHeartbeat` failed before.

## A reader where the group allows skips

**How it showed.** kcat tailed a lane with a librdkafka consumer's client id. Its gap gave it the lane to itself, and the consumer got nothing for 15 s. The consumer won the race at the next grant, but nothing made that sure, and nothing was logged.

**The fix.** If a lane starts again because one connection's gap held up another that left none, it allows no gap until it next starts again. Barring only that connection lost on paper, since a reader may dial again.

**Tests.** `TestATailingReaderOfItsCallerCostsAConsumerThatMaySkipOneStart` failed before. `TestAConsumerThatSeeksAndDialsAgainMayStillSkip` shows that a consumer's own gap does not count.

## What the wait still costs

Seven consumers, each in its own group and with its library's defaults, took 60 events a second on 8 lanes. All connections were cut three times, 7 s apart. Each cell is the longest wait in one run, on crowded cores. None missed an event.

| Client | The sixth release | Now |
|---|---|---|
| Java | 0.5 s | 7.7 s |
| franz-go | 0.5 s | 6.9 s |
| librdkafka | 2.2 s | 6.6 s |
| librdkafka, cooperative, with pauses | 2.2 s, with 150 repeats | 6.8 s, with none |
| kafka-go, committing each second | 8.1 s, with 728 repeats | 9.5 s, with 455 |
| sarama | 2.2 s | 2.4 s |
| KafkaJS | 1.7 s | 2.3 s |

The first four commit every 5 s, which is twice as seldom as the manual asks.

**A cost that a later review found.** A lane that was started again for a held-up connection serves no seek until it is next started again. In a trial in made-up time, a consumer's seek after the reader had gone took 11 s and one more start. The ledger then listed just the skipped events. Ending that state at a commit lost on paper, since a tailing reader would then take the lane again.
