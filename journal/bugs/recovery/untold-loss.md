# Clients that were not told of a loss

## How it showed

A producer whose acknowledged events were given up, and which sent no more, closed with no error. A worker that was leaving ended with `ErrFenced`. And liars could hide the loss of the last blocks from a consumer if block time stood still in them.

## The cause

A producer learnt of a loss only from its next batch, and a worker only from its next session's sources. A consumer that liars kept from knowing its height had only the time of its last event to go by.

## The fix

Brokers name the recoveries in every reply to a request, and a client reads the configuration again when f+1 name a new one.

- A producer then renews its session with the count of its acknowledged batches, and closing sends that count too. Execution ends a session that has fewer. This needs the vote for version 4 of the rules.
- A worker whose session a recovery ended compares what it saw with that recovery before it leaves or joins.
- Under version 4, a block with bundles is dated at least a nanosecond after the block before it, unless block time steps back. So a lost event's time gives it away.

For that last case I first had a consumer believe the highest height that any source gave, if its last event had the very time of the last kept block. That stopped readers at recoveries that lost nothing, in 2 of 156 simulator seeds.

## Tests

`TestAProducerThatSendsNoMoreLearnsThatItsEventsWereLost`, `TestAWorkerThatIsLeavingLearnsThatItsEventsWereLost` and `TestLostEventsAreDatedPastAllThatWasKeptThoughTheClocksStandStill`.

## Cost

Speed was not measured.

## After block time has stepped back

A lost event can then be dated before a kept block, so one source that understated its height hid the loss.

One of the f+1 sources that vouch for an event is honest, so the event is no higher than the highest of them said. A consumer now keeps that height for each lane. If a recovery went on from below it, the consumer waits, and asks the brokers where those lanes ended at the last kept block. It stops if f+1 say that one ended short of what it verified. So a liar that overstates its height costs one query, and stops nobody. This needs no vote.

Brokers of the third release do not know that question, which at first ended a consumer that had lost nothing. They are now asked where each lane ends, and then [for its last events](replaced-block-seen.md). If the brokers cannot say, because they have trimmed that history, the consumer stops with `ErrHistoryLost` and says so. To put the height in each event's hash would have changed every proof.

The tests are `TestASourceCannotHideALossAfterBlockTimeSteppedBack` and `TestASourceThatOverstatesItsHeightStopsNoConsumerAtARecoveryThatLostNothing`.

**Found by** a model that tried to break the first fix.
