# Honest brokers were framed with roots of a given-up history

## How it showed

A client kept the roots that brokers had signed, and handed them in after a recovery had used their heights again. Every honest broker was marked `LIED`. Proofs of lost events also still verified.

## The cause

Roots, heads and attested answers named a height or an offset, and not their history.

## The fix

After a recovery under version 4 of the rules, each of them carries that recovery's term. Evidence holds only if all its statements name one term, and a producer takes no result from before the latest recovery that it knows of. A broker that has been through a recovery under version 3 keeps no evidence whose roots name none.

No signature can show that its block was given up later. So an exported cluster file lists the recoveries, and `verify` refuses a proof whose event or records they gave up. A client also goes by the recoveries that it has heard of. The list is not signed, since it can only make a check stricter.

## Tests

`TestNoHonestBrokerIsCalledALiarAfterARecovery`, `TestNoBrokerKeepsEvidenceFromBothSidesOfARecoveryUnderTheThirdRules`, `TestAProofStandsOnlyIfItsBlocksWereKept` and the script `recover-lossy`.

## Cost

A root grows by nine bytes after a recovery. A liar that names a false term leaves no evidence, though it is still not believed. A verifier whose cluster file predates a recovery cannot know of it, and nor can any verifier of a recovery under version 3.

## A second try at breaking it

A fresh reading of the judging of evidence and proofs across one recovery and two found no fault. The test of the bug also asserts that some height has roots of both histories.

**Found by** the models that reviewed the third release.
