# Outages and recoveries stop more Kafka clients than they need to

This is row K11 of the list of known faults. An independent reviewer of the journal (a model) found it. All three parts were reproduced, and are open. No fix was built.

**Readers get no stored events in an outage.** A fetch's answer must have the lane's end, which takes a quorum. With an old end or none, a program that compares its position with it would stop early. `TestAReaderGetsStoredEventsInAnOutage` is marked.

**Behind a proxy that passes no reset on, kills fail franz-go's first records.** [The cause](franz-first-read.md) is that client's reading of an orderly end, which a killed gateway cannot prevent. `TestNewFranzProducerBehindAProxyLosesNoRecordToGatewaysThatAreKilled` is marked.

**Every recovery stops all Kafka clients.** A gateway keeps no files, so it [cannot know](../../decisions/kafka-callers.md#recoveries) what they had seen. `TestARecoveryThatLostNothingStopsNoKafkaClient` is marked.
