# A sound private event was called spoilt after block time stepped back

## How it showed

In simulator seed 827, the clocks went 400 days ahead and then as far behind. One reader then said of a sound event that its writer had encrypted it wrongly. A worker passes over such an event, and other readers could open it.

## The cause

When the cluster says that an event names a version that has never been, the reader keeps that answer. It spares the question for all else that the member had appended before. The reader judged "before" by block time. After a step back a later event passed for an earlier one, and if it had overtaken the news of its version, that version counted as made up.

## The fix

An answer settles only the events that the process had in hand when it asked. Each event is stamped as it is verified. It needs no vote.

## Tests

`TestASoundEventOpensThoughBlockTimeSteppedBackAfterAMadeUpVersion`. Seed 827 failed before the fix, and passed with it.

## A second try at breaking it

Reading found no way for a sound event to be called spoilt: every path stamps its events, and each question is ordered after the events in hand. But a writer could hold up a lane in two ways. Each has a test that failed first, and neither fix needs the vote.

| Fault | Fix | Test |
|---|---|---|
| The fix above made each fetched window of made-up versions cost half a second. A window is 2 MiB at most, so a faster writer left the payments behind it ever later | An event that is over half a second older than the last answer is asked about with no pause | `TestABacklogOfMadeUpVersionsCostsNoPauseForEachWindow` |
| Under the first two rules an answer has no block time, so it settled nothing, and each such event cost half a second | It settles the events in hand | `TestMadeUpVersionsCostNoPauseEachUnderEarlierRules` and `TestAnUndatedAnswerSettlesTheEventsInHandAndNoOthers` |

Under those rules the reader's own clock dates the answer. A wrong clock can add pauses or questions, but changes no event's result.

## Cost

A backlog of made-up versions costs a question for each window of events that is fetched, and not one in all. A client has one such question out at a time for each writing member. Speed was not measured.

**Found by** the simulator, run by a model.
