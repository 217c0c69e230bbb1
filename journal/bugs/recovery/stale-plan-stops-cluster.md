# A plan to free one broker stopped a healthy cluster

**How it showed.** A plan was signed while one broker was sealed. Another broker then restarted, and the plan was applied. All the rest took it and waited for that one, so no write passed until a quorum had signed a third plan.

**Cause.** Such a plan must hold though the cluster executes requests, or it could free nobody. The restarted broker refused it only once the others had taken it.

**Fix.** `recover apply` first asks for accounts, and hands such a plan to nobody unless every broker that it names answers from the same run.

**Test.** `TestAPlanToFreeABrokerStopsNoClusterInWhichAnotherHasRestarted`.

**Cost.** One more call to each broker. One that dies between the two calls still stops the others, as can [a liar](liar-stalls-plan.md), whose marked test shows that stall.

**Found by** an independent tester of operators' tools (a model), on real processes.
