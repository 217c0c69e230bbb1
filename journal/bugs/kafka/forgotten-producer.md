# A forgotten producer's retry was stored again

**Closed.** A forgotten KafkaJS producer is refused whatever its dates, and so is any id from before the sixth rules. A new id, a sixth batch and a record that is dated ahead are limits in the guarantees. [The decision](../../decisions/kafka-refusals.md) names the tests that replaced those below. The rest of this file is from before that.

An independent reviewer of the journal (a model) found it.

**How it showed.** A producer with no entry went on from any sequence, so a batch that was retried after an idle day was stored twice.

**The fix.** Such a batch is refused if it continues a partition, unless its first record is dated too near the present to have been forgotten. The gateway then also refuses that partition's old records in later epochs.

**Options that lost, on paper.** Refusing every forgotten producer would fail each program's first sends after a quiet weekend. A date in the id would take a third of the random bits that keep a private topic's notes secret.

**Test.** `TestAForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries` failed before.

**Cost.** A producer that backdates its records must be replaced after an idle day.

**A partition's first batch** looked like a new producer's, and was still stored again. Under the sixth rules a gateway enrols each id in the cluster before it gives it out. A writer that is forgotten and comes back is not enrolled, so old records begin a partition only if their producer has been known all along. `TestAPartitionsFirstBatchThatIsRetriedAfterADayIsStoredOnce` and `TestOnlyAProducerThatWasNeverForgottenBeginsAPartitionWithOldRecords` failed before. A new producer waits one block for its id, which has one random bit less. In an outage it is told after 25 s to ask again, since a tester (a model) showed that KafkaJS gives up at 30 s. It asks only as often as its `retries` allow. A list of forgotten ids lost on paper, since it too must forget.

**An id from before the sixth rules** is not enrolled, so under those it too may begin a partition only with records of the present. `TestAFirstBatchFromBeforeTheSixthRulesThatIsRetriedAfterADayIsStoredOnce` failed before. A producer that backdates its records, and has run since before the vote, must be replaced before it uses a new partition. `TestAProducerFromBeforeTheSixthRulesBeginsAPartitionWithBackdatedRecords` is marked for that. Under the fifth rules no new producer would fare better, so such a batch still passes there.

**What is open.** A retry that is dated in the present still passes, for which `TestARetryAfterADayThatIsDatedAnewIsStoredOnce` is marked. `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` is marked for [a new id](renumbered-records.md), and `TestRecordFromOverFiveBatchesBackIsNotStoredAgainInANewEpoch` for a client that leaves more than Kafka's five batches unanswered. The reviewer's design below has not been built.

## An argument that no fix can exist

**A new id.** A request for one names no forerunner. So a program that sends a record again through a new producer sends just what a second producer does with an equal payment of the same timestamp. Storing doubles the first, acknowledging loses the second, and waiting brings nothing new. Refusing fails the second with no fault and no way forward. It would also need every stored record to be compared, which a gateway that may not read cannot do.

**Over five batches back.** Kafka's protocol lets an idempotent producer leave five batches unanswered in a partition, so a sixth says that the first has had its answer. An equal record after that is a second payment from every client that keeps the protocol, and a retry only from one that breaks it. The same four answers remain, and each but storing fails the sound client.

An independent reviewer (a model) broke this: on paper, keyed digests of records, stored with the events, would let any gateway refuse a new id's or epoch's record that equals one of the same certificate even in its timestamp, and a sound sender could date it anew. So it is open.
