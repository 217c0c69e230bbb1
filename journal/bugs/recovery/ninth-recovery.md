# The ninth recovery made `verify` accept the proof of a lost event

**How it showed.** The first recovery gave up a payment. After eight more, its proof passed, and that of the payment which took its offset was called given up.

**Cause.** A cluster lists its last eight recoveries. Once the first was dropped, the second was taken for the end of the first history.

**Fix.** With a full list, a proof from before the first listed recovery is refused, and the message says that the file cannot tell and that the event should be proved again.

**Cost.** A true proof is refused once eight recoveries have followed it, unless it is checked against an earlier file. The list is in brokers' replies, so it must have a bound. Merging it with the list of an earlier file would not do, since nothing shows that the result has no gap.

**Test.** `TestAProofFromBeforeTheListedRecoveriesIsNotJudgedByThem`.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

An opening repeats every earlier cut, so no recovery is forgotten. The test is `TestNoRecoveryIsForgotten`. See [the signed chain](../../decisions/signed-chain.md).
