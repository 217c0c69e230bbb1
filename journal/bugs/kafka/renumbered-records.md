# A Kafka record whose answer was lost was stored again in a new epoch

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. A new epoch's first batch is refused if it has the last record of one of the five that the cluster keeps.

**How it showed.** The gateway's answers were dropped until some of a librdkafka producer's records had expired, and the gateway was then restarted. The other records of the unanswered batch were stored twice, in 3 runs of 3. Written requests showed the same with no restart, if only the connection was lost.

**The cause.** [The fix for abandoned epochs](abandoned-epochs.md) knew only the records that this process had not yet answered. It took an answer that was written for one that had arrived.

**The fix.** The gateway trusts that memory only on the connection on which the producer last sent a new record to the lane. Otherwise it looks for a new epoch's first unknown record among the events that the earlier epochs' sessions stored in the lane. If an event has the same key, value and timestamp, or the lane cannot be read, the batch gets `UNKNOWN_SERVER_ERROR` and nothing is stored. A record that is dated after all that those epochs stored needs no look.

**Why it refuses.** Answering with the equal event's offset would lose a payment. A client that never got the answer for a record sends the same bytes as one that got it, and has a second, equal payment of the same millisecond. Whether an answer arrived is known only to the client.

**A new producer id.** A client that takes a new id in place of a new epoch looks like another producer. The gateway keeps the hashes of batches whose clients got an error or hung up, for the last 256 such producers of a lane. It refuses a younger producer's first records if they equal stored ones among those, as the tests of `new_id_test.go` (deleted in eb47632d) show. It cannot give them the old offsets, since they may be another producer's equal payments.

**What is left.** If the answer was written and lost, or the client reaches another process, the record is stored twice, as it is in Kafka. The marked tests `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` and `TestUnansweredRecordIsStoredOnceUnderANewProducerIDAfterARestart` show that. sarama takes a new id only after 32,767 epochs, so this mostly meets a program that sends a failed record again through a new producer.

**Why no gateway can close that.** A request for a new id names no forerunner. Take a gateway that may not read, on a host that has not seen the old producer. It has only that producer's cursor, with a count and the newest date. In one history the new producer repeats the old one's last record. In the other it is the next night's job, and sends another record of the same due date. The gateway has nothing to compare either with, so it must store both or refuse both, and the second program would then never get a record in. Hashes on its disk do not reach another host, and a cursor has no room for them. A gateway that may read could refuse an exact equal, but two sound producers send those too.

**Tests.** Those of `renumbered_test.go` (deleted in eb47632d), and `TestLibrdkafkaStoresOnceWhenTheGatewayRestartsAfterSomeRecordsExpired`.

**Cost.** The whole batch is refused, with any new records in it. A gateway that may not read also refuses records that were never stored, unless they are dated after the last stored one of their stripe. The look reads up to about a million events of one lane, and refuses if that does not settle it. Speed was not measured.

**A second try at breaking it.** That covered equal payments, headers, dates out of order, a gateway that may not read, and [a hang-up as the answer is written](answer-and-hangup.md). It found [refusals that never ended, and a copy](../clients/endless-refusals.md).

**Found by** a model that tried to break an earlier fix.
