# A transaction doubled the results of events that were polled before a rebalance

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

**How it showed.** An independent tester (a model) had a librdkafka program keep three polled events while their lane went to another worker, which settled exactly those, and came back. The program's transaction then committed a second result for each. No release had this.

**Cause.** Such a transaction was refused only if it would move that lane's offset. Here it moved only another lane's. A program that leaves out the lanes which it has lost would have passed too.

**Fix.** Whenever a consumer loses its position in a lane of which it had uncommitted events, or is sent committed ones, its next transaction fails, whichever lanes that names.

**Test.** `TestOneTransactionFailsAfterEachUpset`.

**Cost.** A sound program aborts once at most rebalances under load, which Kafka would not ask of it.
