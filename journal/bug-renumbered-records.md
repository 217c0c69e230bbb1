# A Kafka record whose answer was lost was stored again in a new epoch

**How it showed.** The gateway's answers were dropped until some of a librdkafka producer's records had expired, and the gateway was then restarted. The other records of the unanswered batch were stored twice, in 3 runs of 3. Written requests showed the same with no restart, if only the connection was lost.

**The cause.** [The fix for abandoned epochs](bug-abandoned-epochs.md) knew only the records that this process had not yet answered. It took an answer that was written for one that had arrived.

**The fix.** The gateway trusts that memory only on the connection on which the producer last sent a new record to the lane. Otherwise it looks for a new epoch's first unknown record among the events that the earlier epochs' sessions stored in the lane. If an event has the same key, value and timestamp, or the lane cannot be read, the batch gets `UNKNOWN_SERVER_ERROR` and nothing is stored. A record that is dated after all that those epochs stored needs no look.

**Why it refuses.** Answering with the equal event's offset would lose a payment. A client that never got the answer for a record sends the same bytes as one that got it, and has a second, equal payment of the same millisecond. Whether an answer arrived is known only to the client.

**A new producer id.** A client that takes a new id in place of a new epoch looks like another producer. The gateway keeps the hashes of batches whose clients got an error or hung up, for the last 256 such producers of a lane. It refuses a younger producer's first records if they equal stored ones among those, as the tests of `new_id_test.go` show. It cannot give them the old offsets, since they may be another producer's equal payments.

**What is left.** If the answer was written and lost, or the client reaches another process, the record is stored twice, as it is in Kafka. The marked tests `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` and `TestUnansweredRecordIsStoredOnceUnderANewProducerIDAfterARestart` show that. The requests are then the very ones of a second producer with an equal record, and name no forerunner. To refuse them, a gateway would have to search the lane for every new producer's first record, and one that may not read would have to refuse every producer. It would also refuse for good what `TestNewProducerIDIsRefusedOnlyWhatMayRepeatAnAbandonedBatch` wants stored, which is the same two requests. Hashes on disk would not close the case, since a gateway that is killed cannot know which of its answers arrived.

**Tests.** Those of `renumbered_test.go`, and `TestLibrdkafkaStoresOnceWhenTheGatewayRestartsAfterSomeRecordsExpired`.

**Cost.** The whole batch is refused, with any new records in it. A gateway that may not read also refuses records that were never stored, unless they are dated after the last stored one of their stripe. The look reads up to about a million events of one lane, and refuses if that does not settle it. Speed was not measured.

**A second try at breaking it.** That covered equal payments, headers, dates out of order, a gateway that may not read, and [a hang-up as the answer is written](bug-answer-and-hangup.md). It found [refusals that never ended, and a copy](bug-endless-refusals.md).

**Found by** a model that tried to break an earlier fix.
