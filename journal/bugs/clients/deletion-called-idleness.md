# A deleted topic's producer is told that it was idle

This is open. The refusal is right, and only its cause is wrong.

**How it showed.** Four brokers ran as real processes. Three `produce` commands each sent a line every few milliseconds while a quorum deleted their topic, once a private one and once a public one. Three of the six ended with "the producer's session ended after 10m0s without an append: a new producer may send the same events" and exit code 3. The others said that the topic had been deleted, with exit code 2. At 00f8e015, three of six had the wrong cause too, so [freeing a topic's place](../../decisions/forgotten-topics.md) did not bring it.

A live `consume` of the topic ends with "the certificate's roles or limits, or an access list, forbid reading that", in both releases. A producer that was frozen until the topic had been forgotten says "there is no topic 2", which is true but gives no name.

**The cause,** by reading. Only a refusal's code is proven, so `refusalError` in `internal/client/producer/refusal.go` works out the reason from the client's own configuration. The result can arrive before the new configuration does. The topic then looks alive, and the producer takes `NOT_FOUND` for an idle session. The error also matches `ErrSessionIdled`, so the gateway and an emitting worker would take it for a passing fault, which was not tried.

**Not built.** The producer could wait for the configuration of the refusal's block before it gives a cause.

**Test.** None.

**Found by** the model that checked the promises.
