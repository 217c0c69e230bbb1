# No plan could free an empty broker that alone took one

**How it showed.** A broker on a new disk took a recovery plan, and the others went on without it. They refused every later plan, since they had executed a request after it was made. So that broker never voted again. The fifth release does the same.

**Cause.** A plan holds in a running cluster only if it is to free a sealed broker, and it counted as such only if no broker was marked. A sealed broker cannot rejoin, so its mark never ended.

**Fix.** The marks of up to f sealed brokers do not count there.

**Test.** `TestAnEmptyBrokerThatAloneTookAPlanIsFreedByAnother`.

**Cost.** In just that case, the fifth release works out another statement from the same accounts. So all its signers must use this release.

**Found by** an independent tester of operators' tools (a model), on real processes.
