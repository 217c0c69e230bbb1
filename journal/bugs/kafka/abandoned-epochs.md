# A Kafka producer's records were stored once for each epoch

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. A run goes only if it continues what is in flight, and a new epoch's first is compared with the entry.

**How it showed.** In an outage that outlasted `message.timeout.ms`, an idempotent librdkafka producer's acknowledged records were stored up to eight times. A batch of an old epoch could land behind a newer one. A retry through a second gateway that was already running was stored twice.

**The cause.** Each time that its oldest records expire, librdkafka hangs up, starts a new epoch, and sends the others again with new sequences. The gateway took each epoch for a producer of its own, and went on with the batches of closed connections. It listed the other gateways' producer names only once, at its first batch.

**The fix.**

- A batch that wants an answer is not sent on once its client has hung up. The reading goroutine would see that only behind the requests that are queued, so the gateway asks the kernel for the socket's state. This also spares producers that are not idempotent a copy for each connection that they abandon.
- A new epoch ends the old one in that lane, and its first batch waits until nothing of an earlier epoch is on its way. It goes by lane, as in Kafka, because Java finishes each partition's batches in the epoch that they began in.
- The gateway keeps a hash of each record until it has told the client the record's offset. Records with which a new epoch begins, and which match those, are not stored again and get their true offsets. Taking a record for its equal loses nothing, since the first was never acknowledged.
- A producer that asks the gateway for its new epoch keeps its id, so that the same holds for it.
- The names are listed again for each producer that has none here. Only sessions since the last listing are asked for.

**Options that lost, on paper.** Refusing at once while the cluster is stalled would use up the few retries of sarama and KafkaJS in any change of leader. It also leaves the batch that is on its way when the outage begins or ends. Matching acknowledged records too would lose one of two equal payments of one millisecond.

**What is left.** The hashes are in memory, so a restart or a lost answer needs [a look in the lane](renumbered-records.md). That file also covers a client that starts afresh without naming its old id. [Two gateways](two-gateways.md) needed a fix of their own.

**Tests.** `TestRecordsSentAgainUnderNewEpochsInAnOutageAreStoredOnce`, `TestBatchOfAnOlderProducerEpochNeverLandsBehindANewerOne`, `TestRetryThroughAGatewayThatWasAlreadyRunningIsStoredOnce`, those of `new_epoch_test.go` (deleted in eb47632d), and `TestLibrdkafkaStoresOnceThroughAnOutageThatOutlastsItsOwnTimeout`.

**Cost.** One more ordered request for a producer's first batch in a stripe, a second hash of each idempotent record, and two system calls for each request. A gateway that lists names can fence a session that another has just opened, whose client then retries. Speed was not measured. The look at the socket is built for macOS, and has not run there.

**A second try at breaking it.** That covered lost connections, restarts and another gateway between two epochs, and a gateway that may not read. Each [stored a copy](renumbered-records.md). From reading, a batch that was matched and is then retried after a restart is refused, since its events are of another epoch's session.

**Found by** the models that reviewed the third release.
