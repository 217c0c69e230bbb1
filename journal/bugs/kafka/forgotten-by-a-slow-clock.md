# A gateway whose clock has lost a day stores a forgotten producer's retry

**Closed, but for a partition's first batch that was already under way.** An independent tester (a model) found it by reading, against the guarantees' claim that only a record which was dated ahead can pass.

**The cause.** A [forgotten producer's](forgotten-producer.md) batch was taken for new if it was dated near the present, and the present was the gateway's own clock. A gateway usually shares its producer's machine. If that is suspended for a day with an answer outstanding, and wakes with its old clock, the producer's timeout has not run out, and its retry looks new. The cluster has forgotten the first try. At the member's limit on pairs, 15 minutes are enough.

**The fix.** The date must also be less than seven and a half minutes before the time of the block that turned the batch back. The result's proof already had that time, so no message or rule changed. A partition's first batch is usually sent with no such round trip. It now takes one if it is old by the client's last result, which a new connection has just had, or if its partition has had a failure on the same connection.

**Tests.** `TestAForgottenProducersRetryIsNotStoredByAGatewayWhoseClockIsADayBehind` was marked. It puts the brokers' clocks ahead, and an id that the cluster never knew stands for a forgotten one. No machine has been suspended. `TestAPartitionsFirstRunAsksBeforeItBeginsIfItIsARetryOrOldByTheClustersTime` covers the round trip.

**Cost.** A forgotten producer whose clock is that far behind the cluster's must be replaced, as one that backdates its records must.

**What is open.** A first batch's retry may have reached its gateway just as that is suspended, or cut off, until the producer is forgotten. The gateway then renews its session, and the batch begins the partition again. That takes no wrong clock. An independent reviewer (a model) found it by reading, and `TestAPartitionsFirstBatchIsNotStoredAgainByARetryThatWasADayUnderWay` is marked.

| Option | On paper |
|---|---|
| A round trip for every first batch | Each turns back the runs that share its batch, so every producer would start slowly on a wide topic. The second try could be held up in the same way |
| End a session whose runs have waited for minutes | It covers a cut, but a suspended machine does not count the minutes |
| A last block time in the batch's trailer, which execution checks | It closes both, and needs new rules |
