# One lost answer failed the sends of sarama 1.45 and 1.46

**How it showed.** After a broken connection these versions had sends fail with `UNKNOWN_SERVER_ERROR`, though the third release served them. After a failed send, 1.46 also had records stored twice, as it did at that release.

**Cause.** They date each record anew as they build the retry's batch. [The rule that keeps KafkaJS's equal records apart](bug-dated-retry.md) refused that under a stored sequence. In a new epoch, the other date made the retry look like a new record.

**Fix.** The gateway knows sarama by the name in its `ApiVersions` request or, if there is none, by its default client id. sarama raises its epoch at the first failed send, so in epoch 0 it has given no sequence to two records, and equal contents show a retry whatever their dates. Later epochs keep the strict rule, since records that were numbered before a failure can go out under the new epoch. So does sequence 0, which 1.45 leaves on a record that it has buffered during a retry. At the start of a new epoch, an equal of a record that it stored lately is refused whatever its date.

**Tests.** Those of `sarama_redated_test.go`.

**Cost.** For a lane's first batch, and once a send has failed, these versions have redated retries refused, unless the program sets `ProducerMessage.Timestamp`. So does 1.45 from the start, if it has a client id of its own and a `Version` under 2.4. In any version of sarama, a new epoch's first records on a new connection are refused if they equal recent ones but for their dates, or if the gateway may not read.

**What is left.** With a connection cut every 2 s, the `AsyncProducer` of 1.46.3 still had many sends fail in one run of two, as it did at the third release, and had one record out of order in the other. Neither run stored a record twice. From reading, it keeps a record's old sequence in a new epoch, which no broker accepts. The reordering was not traced.

**Found by** a tester, a model that did not write the code, on real processes.
