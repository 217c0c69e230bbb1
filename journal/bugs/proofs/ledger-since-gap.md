# The ledger said that removed commits never were

## How it showed

A search of the ledger by time or by offset gave no entry and no error for commits that retention had removed. So did one by height and time in a quiet topic, and one that retention overtook inside a broker.

## The cause

Only a search by height alone was compared with the topic's floor. A broker took the start of its oldest chapter for a height before which all was too old, though the blocks below it were only gone. It also read the floor before the records, and not after.

## The fix

The client asks in one ordered request whether retention has passed the filter's time or offset, and gives `ErrTrimmed` if the search reaches below the floor. A search for one event fails only if its record is not found, since a commit can outlive its events. A broker skips only heights that it knows to be too early, and checks the floor again after each read.

## The tests

`TestALedgerFromAHeightAndATimeTellsOfAGapInAQuietTopic`, `TestALedgerNeverSaysThatACommittedOffsetHasNoCommit` and `TestRecordsThatRetentionOvertakesAreNeverCalledAbsent`.

## The cost

A search by time or offset takes one more request. A program that gave an early `Since` to mean all that is kept must now leave it out, as the console does. Speed was not measured.

## A second try at breaking it

It read each mix of height, time and offset against the floor, for present and deleted groups, and found no gap that goes untold. It ran no new case.

**Found by** the models that reviewed the third release.
