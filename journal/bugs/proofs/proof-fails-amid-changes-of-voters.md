# A fresh proof did not verify while voters were changing

**How it showed.** In one run of the audit's `voters` mode, with seed 9, a proof of an event was refused as not signed by three brokers. Evidence against a liar was refused too, since the voters had changed. Nothing false was accepted. The record is gone and the seed passed when run again, so the causes were traced from those two messages, and each was then shown by a test.

**Causes.** The client had checked both under the voters in force, so the verifier's file had other voters. That file moves on only when an admin's command saves what it has seen. All three faults are in the fifth release too.

- A command that ends has a second to fetch the whole chain from the brokers. If that failed, it saved nothing, and left its file marked as current. So a client that had seen a change of keys could trust the old ones again.
- Evidence needed exactly f+1 witnesses, so a fall of f spoilt it. After a rise, brokers went on showing a piece with too few, and took no other.
- The audit used that file, though the promise is of a new export. It lacks any newcomer that was seated since the last command.

**Fix.** A client whose export fails saves the proofs that it has checked. If those lack a change that it has heard of, the next client must ask a quorum. Evidence may have spare witnesses, and a broker drops a piece with too few. The audit tries a new export if the admins' file refuses a proof.

**A bug in that fix,** which CI showed. A first `recover plan` now kept a change that no broker had executed, and a second then left out its advice to run `recover cluster-file`. That advice now goes by the cluster file itself, and the script `unexecuted-keys` asks twice. Such a change is safe to keep. Its proof is final, the running client already trusted it, and no broker takes its keys from the copy.

**Tests.** `TestAClientKeepsAProvedChangeOfKeysThoughItIsCutOffAsItCloses`, `TestAClientThatGotNoProofOfAChangeOfKeysMakesTheNextAskAQuorum` and `TestEvidenceOutlastsAFallOfFAndGivesWayAtARise`.

**Cost.** After such a failure, the next client cannot start to read without a quorum.

**Found by** an independent checker of the promises (a model).
