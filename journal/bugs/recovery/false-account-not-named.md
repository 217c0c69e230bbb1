# A false account could stall every plan without being named

**How it showed.** After a bundle was lost, a liar claimed that it could execute the block, and that it had decided none. `recover plan` then said that there was nothing to recover from, or the honest brokers named each other as holding the plan up. A liar that claimed a later history with no blocks was named by nobody.

**Cause.** A plan's height follows from three claims: a history, a height, and how far a broker can execute. The statement kept only the height for each broker, and the blame went by that.

**Fix.** The statement also keeps how far each broker says it can execute, and a broker that lacks bundles names those. A claim of an era or history counts as a claim of a block. A plan is needed whenever f+1 brokers cannot execute what they have decided.

**Test.** `TestABrokerWhoseFalseAccountHoldsUpAPlanIsNamed`.

**Found by** a model that did not write the code, while it compared the deleted tests of false accounts with their successors.
