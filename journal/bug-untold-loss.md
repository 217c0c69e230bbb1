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

Hostile sources can still hide a loss if block time had stepped back, and not yet made that up. Speed was not measured.

## A second try at breaking it

`TestASourceCannotHideALossAfterBlockTimeSteppedBack` reproduces the case that is left, as an expected failure. An event carries its time and not its height, so a fix needs the height in its hash, or a check of each lane's head against the new history. Neither was built. A reading of the producer's and worker's paths found nothing more.

**Found by** the models that reviewed the third release.
