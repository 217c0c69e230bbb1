# Proofs of equal results named the wrong inputs

**How it showed.** A worker emitted the same fee for each of eight lanes. The verified proofs of those that went out together all named the first lane.

**Cause.** A result's place in its batch says which lane it came of, and the verifier took the first leaf with the event's hash.

**Fix.** The verifier considers every such leaf. If they lead to several lanes, `Prove` has brokers attest the index too, which it asks only under the sixth rules. A proof from an archive has the index in its seal. A proof with neither gives `PossibleInputs` and no `Inputs`.

**Tests.** `TestEqualResultsProveTheirOwnInputs` fails without the index, and the tester's case passes. The test's first form could not fail, since its topic was private, and no two encrypted results are equal.

**Cost.** Such a proof takes one more query, and earlier releases ask for an upgrade to read it.

**Found by** an independent tester of groups (a model), on real processes.
