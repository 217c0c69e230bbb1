# A relay passed its grant by leaving a gap

## How it showed

A relay kept back its stream's next bundle, and a broker took 119 MiB of later ones on a grant of 512 KiB.

## Cause

A relay is not held while its stream waits for a bundle from it, since that bundle could then never come. Nothing else limited what it sent meanwhile.

## Fix

A bundle that lies past both a gap and the window is turned away, and the relay is told to send again from the gap. Such bytes are read at 8 MiB a second for each member.

## Tests

`TestARelayCannotPassItsGrantByLeavingAGap`.

## Cost

An honest relay that is past its window when a store loses one of its bundles sends the later ones twice. Speed was not measured.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

**Found by** the models that reviewed the third release.
