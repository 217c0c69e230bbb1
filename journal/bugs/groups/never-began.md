# A group that never began lost its name's epochs, and stopped proofs

## How it showed

A group was deleted and made again with a start that its lanes did not hold, so it [never began](group-start-moved.md). It was then deleted and made again, as its error advises. The new group's epochs started at 1, which a store that fences by epoch refuses, and which mixes up staged payments. While such a group stood, `Prove` also failed for every event of its topic. No release had these faults.

## The cause

A new group takes over the record of its name's highest epoch, and carries it in its lanes. This one had no lanes. `Prove` describes each group of the topic, and took this one's refusal for its own.

## The fix

The record stays until a group of the name begins. `Prove` passes over a group that is not found.

## The tests

`TestEpochsGoOnRisingPastAGroupThatNeverBegan` and `TestAGroupThatNeverBeganKeepsNoEventFromBeingProved`.

## The cost

The state keeps one small record for each such group, until one of its name begins. Speed was not measured.

## A second try

A second reading covered several such groups in a row, `group list`, the console and the gateway's descriptions, and found nothing. The recorded script now makes a group after one that never began.

**Found by** a model that tried to break an earlier fix.
