# Three Kafka clients broke promises with the documented settings

**How it showed.** kafka-go reordered a key, KafkaJS stored keyless records twice across a restart of the gateway, and sarama's sends failed in a restart of 5 s.

**The causes.** All three lie in the client, where the gateway cannot mend them.

| Client | What it does | Why the gateway cannot help | The setting |
|---|---|---|---|
| kafka-go | With its default `acks=0` it writes one partition's batches to several connections, and waits for none | The batches have no sequences, and their timestamps tie. Both orders can give the gateway the same bytes on the same sockets | `RequiredAcks: kafka.RequireAll`, for keys too |
| KafkaJS | It picks a partition again for each retry | The retry is a new record, in another partition and with the next sequence there | A key or a `partition` on every record |
| sarama | It fails a send once it has asked for metadata three times | The gateway is down | `Metadata.Retry.Max` |

**The fix.** The manual gives these settings, and the gateway logs a warning for a connection that sends keys with `acks=0`. Refusing those would lose them in silence.

**Tests.** `TestKafkaGoWriterSetForKeysKeepsEachKeysOrder`, `TestSaramaSetAsDocumentedOutlastsARestartOfFiveSeconds` and `TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills`. The first two had a case each with the settings that the manual gave before. Those cases are gone, and would still fail.

**Cost.** kafka-go waits for each batch. Not measured.
