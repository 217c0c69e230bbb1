# A late batch of an aborted transaction was committed with the next

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

**How it showed.** An independent tester (a model) delayed a connection of librdkafka 2.0.2 that had two batches on it, and had the program abort. The second batch arrived during the next transaction, and its record was stored. No release had this.

**Cause.** I had assumed that a client takes a new epoch after it gives up a batch, and so left batches without a gate. The simulation's programs shared that assumption. librdkafka keeps its epoch, and uses the sequences again. If the batches had arrived in time, its next transaction got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and it stopped.

**Fix.** After an abort, a batch is taken only from the abort's own connection, or from one that was accepted since. To prefer the newest connection that has sent a batch would not do, since the late ones can come first. librdkafka is also made to take a new epoch at each abort, and any client's used sequence fails only its transaction.

The simulation, with such programs and later requests, then found two more. Offsets that had been told to try again could come after an abort and skip events, so each abort now withdraws all trust. And a zombie that learnt of its last commit kept that epoch under version 5 of `EndTxn`, so it is given the next.

**Test.** `TestALateBatchJoinsNoOtherTransaction`, and the simulation's planted bug `oldBatches`.

**Cost.** With earlier versions of `EndTxn`, franz-go dials again after each abort, librdkafka waits for one append, and the next offsets of any other client are sent twice.
