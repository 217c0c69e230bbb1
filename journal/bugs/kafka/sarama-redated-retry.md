# One lost answer fails the sends of sarama 1.45 and 1.46

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. Dates no longer count, and such a sarama is refused idempotence where it can be recognised.

**How it showed.** After a broken connection these versions had sends fail with `UNKNOWN_SERVER_ERROR`, though the third release served them. After a failed send, 1.46 also had records stored twice, as it did at that release.

**Cause.** They date each record anew as they build the retry's batch, unless the program has set `ProducerMessage.Timestamp`. [The rule that keeps KafkaJS's equal records apart](dated-retry.md) refuses that under a stored sequence. In a new epoch, the other date made the retry look like a new record.

**Fix for the records stored twice.** At the start of a new epoch of a client that may date a retry anew, an equal of a record that it stored lately is refused whatever its date. That holds on any connection, since these versions can send a new record before they retry an older one. The tests are those named `TestRetryThatSaramaDatesAnew…IsNotStoredAgain…`.

**Which clients those are.** Any but librdkafka, and aiokafka with its default client id, that sends a produce request below version 8. sarama dates retries anew up to 1.47 and has sent version 8 since 1.49, and KafkaJS stops at 7. Two earlier rules failed:

- Every sarama. After a restart and one failed send, 1.62 then had as many new records refused as it had ever sent to the lane, if the gateway might not read: 2,695 after about 2,650.
- A sarama that does not give a version from 1.50.3 on. Up to 1.46 it gives its program's version for its own, and by default 1.45 gives no name, so both could still have a record stored twice.

**Cost, which is open.** For such a client, a new epoch's first records are refused if they equal recent ones but for their dates, or if the gateway may not read. In the latter case a restart can make those as many as the producer had sent to the lane. They look just like retries that were dated anew, and `TestOlderSaramaHasNoLaterRecordRefusedInANewEpoch` is marked for it. Clients that keep their dates and send an old version pay this too. That is sarama with a `Config.Version` below 2.4, which was its default until 1.50.3.

**The failed sends are open.** The manual asks for `ProducerMessage.Timestamp` with these versions. `TestRetryThatSaramaDatesAnewGetsItsOffsetUntilASendHasFailed` is marked as a known bug.

**An attempt that failed.** sarama raises its epoch at the first failed send, so it seemed that in epoch 0 it gives no sequence to two records. The gateway therefore took equal contents for a retry there whatever their dates, at first under any sequence and then under any but 0. That lost acknowledged records, as the third release did, and was undone. A batch carries only its first record's sequence, and these versions build batches whose records are not numbered in a row:

- With one cut, 1.45.2 sent 521 records under sequence 0 and then 93 under 519. The first two of those were new, and were taken for a retry. Of 40 producers of equal payments, 21 lost records with no error.
- With two cuts close together, 1.46.3 sent 125 records under sequence 552 and then 206 under 495. Those were its records 495 to 551 and 677 to 825, and 125 were acknowledged and lost.

`TestEqualPaymentsThatSaramaSendsUnderStoredSequencesAreNotAcknowledged` has both traces. Accepting other dates for just a remembered batch's sequence and count was not tried, since nothing shows that such a batch holds the same records.

**What is left.** These versions also [put their own records out of order](sarama-disorder.md).

**Found by** a tester, a model that did not write the code, on real processes. So were the refusals of 1.62, and the loss that the attempt caused.
