# Three Kafka clients broke promises with the documented settings

**Only sarama's failed sends are open.** KafkaJS's keyless records are refused on several lanes, and disorder with `acks=0` is a limit in the guarantees. [The decision](../../decisions/kafka-refusals.md) names the tests that replaced those below. The rest of this file is from before that.

**How it showed.** kafka-go reordered a key, KafkaJS stored keyless records twice across a restart of the gateway, and sarama's sends failed in a restart of 5 s.

**The causes.** All three lie in the client, where the gateway cannot mend them.

| Client | What it does | Why the gateway cannot help | The setting |
|---|---|---|---|
| kafka-go | With its default `acks=0` it writes one partition's batches to several connections, and waits for none | The batches have no sequences, and their timestamps tie. Both orders can give the gateway the same bytes on the same sockets | `RequiredAcks: kafka.RequireAll`, for keys too |
| KafkaJS | It picks a partition again for each retry | The retry is a new record, in another partition and with the next sequence there | A key or a `partition` on every record |
| sarama | It fails a send once it has asked for metadata three times | The gateway is down | `Metadata.Retry.Max` |

**The fix.** The manual gives these settings, and the gateway logs a warning for a connection that sends keys with `acks=0`. Refusing those would lose them in silence.

**Tests.** `TestKafkaGoWriterSetForKeysKeepsEachKeysOrder`, `TestSaramaSetAsDocumentedOutlastsARestartOfFiveSeconds` and `TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills`. The settings that the manual gave before still fail, in the marked tests `TestKafkaGoWriterWithItsDefaultAcksKeepsEachKeysOrder`, `TestSaramaWithItsDefaultMetadataRetriesOutlastsARestartOfFiveSeconds` and `TestKafkaJSThatNamesNoPartitionStoresKeylessRecordsOnceThroughKills`.

**Cost.** kafka-go waits for each batch. Not measured.

## A second try at mending them in the gateway

| Client | Attempt | Why it failed |
|---|---|---|
| kafka-go | Order a lane by timestamps | In 8 runs of 50,000 records, 8,600 to 22,500 were overtaken. Sorting the whole stored log by timestamp, which no gateway could better, left 4,700 to 14,600 |
| kafka-go | Admit one connection of a client | On paper: a lane's writer that has begun to dial waits for that connection and no other, and then fails |
| kafka-go | Order by the time of arrival | On paper: a write returns once it is in the sender's buffer, so a later batch can arrive first |
| KafkaJS | Match a retry by its contents, across lanes | On paper: KafkaJS dates a record anew at each try, so the retry has the bytes of a second, equal payment after an answer that did arrive. One of the two would be lost |
| sarama | Give it an answer that makes it wait | It fails while nothing listens, so no answer of the gateway has a part in it |

Refusing is no way out either. A client with `acks=0` hears no refusal, so its records would be lost in place of reordered. KafkaJS's retry is what it sends for an equal record after a connection has broken between two sends. Reading less of a connection helps neither client, since kafka-go has already written to the next, and KafkaJS has one request on its way. sarama's failed sends are reported to its program, and only a process that keeps the port open through a restart could spare it them.

## Refusing KafkaJS's moved retry

This was built and taken out again. The gateway refused an idempotent producer's keyless record if that producer had sent its equal, timestamp included, to another lane on an earlier connection. It went by its memory, so a gateway that also read the lanes after a restart would refuse at least as much.

Two KafkaJS programs ran on real processes while their connections were cut ten times. One named no partition. The other was set as the manual says, and sent one marker, with one timestamp, to each of 8 partitions in turn.

| Program | Without the refusal | With it |
|---|---|---|
| No partition | 4 records stored twice, and 52 of 200 sends failed | None stored twice, and 19 of 136 failed |
| As the manual says | None of 248 sends failed | **15 of 168 failed** |

A request does not say whether the program or the client chose its partition. So the second program's next marker is, byte for byte, the first one's retry, and any rule that stops the one fails the other. A gateway that may not read would also have to refuse every keyless record after a restart.

## Why the first two stay open

**kafka-go.** Sixteen lanes' writers dial at once, and each connection's first request says nothing of `acks`. So the gateway must admit them all, as it does for a writer that waits for answers. From then on a write to any of them succeeds with no word from the gateway. Let one key's batches A and B have one timestamp, and go to two of those connections. Whether A was written first, or B was and the network held it up, the gateway reads the same bytes from the same sockets in the same order. Either order is wrong in one history. Dropping them loses both in silence, and closing the connections only adds those batches that are written meanwhile.

**KafkaJS.** A keyless record is stored in lane 0, and the gateway is killed as it answers. In one history the answer is lost, and the retry goes to lane 1. In the other it arrives, and the program, set as the manual says, sends an equal record to lane 1. The next gateway gets the same requests in both. Storing doubles the first, acknowledging alone loses the second, and refusing fails a sound program, as measured above. The choice could be taken from KafkaJS by metadata that shows one partition as available. That is no fix either: its first requests do not name it, other clients stop at a partition with no leader, and all keyless records would share one lane.

**Found by** the models that reviewed the third release.

## An argument that no fix can exist

The section above gives the two histories for kafka-go and for KafkaJS, and what refusing does. Waiting helps neither: however long the gateway holds kafka-go's two batches, it learns no more of their order, and KafkaJS sends the same request again.

sarama with its defaults fails a send after dialling for 750 ms. In the marked test no gateway runs for 5 s, so none has a part in that. Only a second gateway, or another program that holds the port, can prevent it.

An independent reviewer (a model) broke this: on paper, kafka-go pools connections by broker, so metadata with a broker id for each partition should keep a lane on one connection while that lasts; the refusal that was built did stop KafkaJS's doubles, at a cost; and a parent process could hold the port for sarama. So it is open.

## A broker for each partition

That design was built and taken out again. The marked test of kafka-go passed in 20 runs of 20. But kafka-go's admin client asks every broker for its groups, and listed the one group 16 times. No request says which broker it is meant for, and the request for metadata comes before any shows `acks`. So every writer, even one that is set as the manual says, would also keep a connection for each lane, and nine on 512 lanes would pass the gateway's limit. By its source, kafka-go also wakes a lane's writer before it frees the connection, so a rare reordering would remain.
