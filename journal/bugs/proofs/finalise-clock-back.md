# Look-ups by time missed events, or gave earlier ones

## How it showed

After the brokers' clocks were put back, the settlement example left a committed payment staged for ever. An event that the first rules had misdated was not found by its own date after an upgrade. A read from a time to come gave every new event at once.

## The cause

The example searched the ledger from the lowest date that it had staged, but dates can fall, so that was not its oldest payment. Leaving the first rules records a step that makes look-ups pass over misdated blocks. A read turned its time into offsets once, and a time to come became each lane's end.

## The fix

The example compares each lane's first staged offset with the committed one, finds that offset's commit, and goes on by height. Brokers start a search by lane and offset at the chapter that has the event. Look-ups leave out the upgrade's step while any history of the first rules is kept. A read drops a lane's events until the first that is dated at or after its time, and `group create` refuses a time to come.

## The tests

`TestAPaymentIsFinalisedThoughTheClocksWerePutBack`, `TestAnEventAndItsCommitAreFoundByItsOwnDateAfterAnUpgrade`, `TestAReadFromATimeToComeGivesNoEarlierEvent` and `TestAReadSinceATimeToComeYieldsNoEarlierEvent`.

## The cost

Finalising takes two searches or more where it took one. While misdated events of the first rules are kept, a look-up of a time before their dates starts at them. Speed was not measured.

## A second try at breaking it

It read the look-ups by time and found nothing new there. The example still [stranded a deleted group's payments](finalise-deleted-group.md), which is mended.

[A step back could also be forgotten](../brokers/forgotten-step.md), which is mended.

**Found by** the models that reviewed the third release.
