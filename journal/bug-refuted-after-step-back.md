# A sound private event was called spoilt after block time stepped back

## How it showed

In simulator seed 827, the clocks went 400 days ahead and then as far behind. One reader then said of a sound event that its writer had encrypted it wrongly. A worker passes over such an event, and other readers could open it.

## The cause

When the cluster says that an event names a version that has never been, the reader keeps that answer. It spares the question for all else that the member had appended before. The reader judged "before" by block time. After a step back a later event passed for an earlier one, and if it had overtaken the news of its version, that version counted as made up.

## The fix

An answer settles only the events that the process had in hand when it asked. Each event is stamped as it is verified. It needs no vote.

## Tests

`TestASoundEventOpensThoughBlockTimeSteppedBackAfterAMadeUpVersion`. Seed 827 failed before the fix, and passed with it.

## Cost

A backlog of made-up versions now costs a question, and its pause of half a second, for each window of events that is fetched, and not one in all. Speed was not measured.
