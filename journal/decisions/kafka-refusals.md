# The gateway refuses a producer's batch where it used to guess

## The problem

Four guesses were left on the producing side, and testers (models) had shown a wrong answer for each, on real processes or with written requests.

| Guess | Wrong answer |
|---|---|
| A KafkaJS batch that equals a stored one, and is dated within seven minutes of the present, is its retry | A second, equal payment was acknowledged and not stored |
| A KafkaJS program names the partition of each keyless record | A retry went to another partition, and was stored twice |
| A forgotten producer's batch is new if it is dated in the present | KafkaJS dates each retry anew, so one after an idle day was stored twice |
| A host and client id show whether a batch with no sequence was overtaken at a split | A client on two gateways had a key reordered. Two kafka-go writers with one id had 441 of 4,171 records refused for nothing |

Each [earlier fix](../bugs/kafka/unnumbered-split-order.md) had made its guess finer, and had been broken again.

## KafkaJS

Nothing from a client that rebuilds its batches proves a retry. So its repeat of a stored batch is refused as unknown, a forgotten one is refused whatever its dates, and its keyless records are refused on a topic with several lanes.

| Option | Verdict |
|---|---|
| Acknowledge a repeat with equal dates, as before | No send fails through kills, and an equal payment is lost |
| Refuse the repeat, and drop [rivals](../bugs/kafka/failing-for-good.md) | On paper: simpler, but one lost answer would fail all later sends to the partition |
| **Refuse the repeat, and keep rivals** | Through three kills, KafkaJS had 3 sends fail and 85 acknowledged, and in a second run 3 and 87. Nothing was stored twice |
| Refuse only a keyless record that equals a recent one | [Built earlier](../bugs/kafka/kafkago-order.md). It failed 15 of 168 sound sends, and a gateway that may not read forgets at a restart |
| Spare clients that are known to keep their batches, by their client ids | On paper: a KafkaJS program can have any id |
| Keep an idle KafkaJS producer enrolled from the gateway | On paper: the gateway drops an idle connection after ten minutes, and then cannot tell that the producer lives |

A request is refused whole, since KafkaJS fails or retries it whole. On a topic that once had one lane, the keyless refusal is `UNKNOWN_SERVER_ERROR`, since a try from before the split may be stored. On one lane a keyless retry cannot be dealt otherwise, so the rule that held its rivals back is gone. So is the one for a client that had learnt of the earlier of two rivals.

It costs KafkaJS one more round trip for its first batch in each partition, in which the cluster says that it is still enrolled. A producer that has been idle for a day must be replaced.

## Splits

A record with no sequence is never moved. The first such batch of a connection gets `NOT_LEADER_FOR_PARTITION`, which makes a client ask for metadata, and all others get `INVALID_RECORD`. In two trials of that design, librdkafka had 626 and 865 records refused within 0.6 s. These are from one run each of the tests named `...KeepsEachKeysOrderAcrossASplit`, which send up to 1,000 records a second while 2 lanes become 4.

| Client | Refused | Within |
|---|---|---|
| franz-go | 203 | 0.20 s |
| Java 3.6 | 199 | 0.33 s |
| sarama | 224 | 0.44 s |
| librdkafka 2.0.2 | 302 | 0.46 s |
| kafka-go | 600 | 0.91 s. Three later runs had up to 2,000 within 2.5 s, since it asks only by its own timer |
| KafkaJS, one send at a time | 2 | 0.04 s |

Reading the code showed two holes in that design.

- **A gateway that has not heard of the split** sends the batch, and the Go producer under it would move the records when the cluster turns it back. So the producer has *fixed* sends, which it drops from a batch as it makes that again. Ending the session lost on paper: other connections' batches would get an error that clients retry, and could change places. A batch for each send lost too, since a request can have 512 partitions.
- **sarama cuts a retry anew.** The records of the first batch that did not have to move could come back alone, and land behind later ones. So the connection keeps those records' hashes, and refuses each once. At first the hashes had timestamps, and a client that may be KafkaJS was spared, so that its rebuilt retry would pass. But an older sarama is taken for KafkaJS, and dates its retries anew. `TestAClientThatIsTakenForKafkaJSHasNoRetryLandBehindALaterRecord` failed until such a client's hashes had no timestamps. On paper, a later record that equals one of them in all that is hashed can be refused in its place, and the retry can then land late, as any retry can if its client is not idempotent and has several requests under way.

An independent tester (a model) found [two more](../bugs/kafka/kafkajs-sends-at-a-split.md) with KafkaJS's concurrent sends. The connection now keeps the hashes of all the first batch's keyed records.

`--partitions` was meant above all for producers that are not idempotent, and no longer helps them. An exception for it lost on paper, since one gateway with the flag and one without reorder a key as before. With `acks=0` records are still moved, since a refusal would lose them in silence until the client next asked for metadata.

## Earlier rules

Idempotent producers now need the sixth rules, and an id from before those is refused. That removed the reader of the fourth release's cursors, the fifth's notes, and five tables of what the gateway had seen. Notes of the sixth release are unchanged.

## Tests that were replaced

| Deleted | Successor |
|---|---|
| `TestPaymentThatEqualsAFailedOneEvenInATimestampOfThePresentIsNotLost`, and the marked `TestRetryThatIsDatedAnewLearnsItsOffset` and `TestKafkaJSsRetryOfABackdatedRecordLearnsItsOffset` | `TestPaymentThatEqualsAFailedOneEvenInItsTimestampIsNotLost` and `TestEqualRecordsWithOtherTimestampsAreNeitherAcknowledgedNorStored`, which want the refusal |
| `TestARetryAfterADayThatIsDatedAnewIsStoredOnce` | `TestKafkaJSsRetryAfterADayIsNotStoredThoughItIsDatedAnew` |
| `TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills`, `TestKafkaJSThatGivesNoTimestampHasNoSendFailThroughKills` | `TestKafkaJSStoresOnceThroughKills` and its twin with no timestamps, which allow one failure for each kill |
| `TestKafkaJSThatNamesNoPartitionStoresKeylessRecordsOnceThroughKills`, `TestKeylessRecordsThatARetryDealsOtherwiseBecomeNoRivals` | `TestKafkaJSIsRefusedKeylessRecordsOnSeveralLanes`, `TestARequestWithAKeylessRecordThatARetryCouldDealOtherwiseIsRefusedWhole` |
| `TestKeyedPaymentThatFollowsAFailedOneUnderItsSequenceIsStored` | `TestPaymentThatFollowsAFailedOneUnderItsSequenceIsStored`, which is no longer marked |
| `TestAProducerGoesOnFromWhicheverRivalItLearntOf` | `TestNeitherRivalIsAcknowledgedOrStoredAgain` |
| `TestGatewaysKeepEveryPromiseToProducersThatMayHaveRivals` | `TestGatewaysKeepEveryPromiseThroughFaults`, where all ids are now of that kind. One client that reuses sequences is not taken for KafkaJS, so that gaps are still met |
| `TestARetryOfWhatTheFourthReleasesGatewayStoredIsNotStoredAgain`, `TestAFirstBatchFromBeforeTheSixthRulesThatIsRetriedAfterADayIsStoredOnce`, `TestAProducerFromBeforeTheSixthRulesBeginsAPartitionWithBackdatedRecords`, `FuzzCursor` | `TestAProducerFromBeforeTheSixthRulesMustBeReplaced` |
| The three tests named `TestUnnumberedBatches...KeepTheirOrderAcrossASplit`, and `TestAnOvertakenBatchIsRefusedWhateverItsDateAndHoweverManyKeysCameBetween` | `TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne` |
| `TestKafkaJSThatIsNotIdempotentHasNoPartOfASendStoredBeforeItsRetry`, which let the retry pass | `TestKafkaJSThatIsNotIdempotentHasNoPartOfASendStoredAtASplit` |
| `TestBatchOfSmallRecordsUnderFourMiBIsStored`, which was marked | `TestBatchesAreStoredUpToTheManualsLimits` |
| The two named `TestAProducerThatHasYetToLearnOfASplit...`, and `TestAProducerThatStaysAtItsGatewayGoesOnWhileAnotherGatewaysLearnsOfASplit` | They wanted records moved. The six clients' tests above want each to go on by the new count |
| The marked `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` and `TestRecordFromOverFiveBatchesBackIsNotStoredAgainInANewEpoch` | These are limits. `TestANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond` shows both bounds |
| The marked `TestAClientCanTellThatARecordWithoutAcknowledgementWasRefused` and `TestKafkaGoWriterWithItsDefaultAcksKeepsEachKeysOrder` | These are limits of `acks=0`. See `TestRefusalWithoutAcknowledgementIsCounted` and `TestKafkaGoWriterSetForKeysKeepsEachKeysOrder` |

`TestAWriterAndItsNotesNeverChange` has other figures, since its id is now of the sixth release's kind.

The tester changed the gateway so that it stored KafkaJS's repeat of a batch. Both kill tests and `TestKafkaJSKeepsEveryPromise` then failed for a double.

## A cost to other clients

A client that is set for Kafka 2.3 or earlier gives no name, and so is taken for KafkaJS. Through three lost answers on real processes, franz-go so had 317 of 1,446 records fail, and sarama 26 of 1,469. With the sixth release's gateway none failed. Nothing was doubled or wrongly acknowledged.

## When a send gets an unknown error

The manual names the common cases. These are all in which the gateway cannot tell a retry from new records:

- The batch has a stored batch's sequences and other timestamps.
- It opens an epoch with a record of those five batches. If the gateway can neither read them back nor find them among the last four million records that it sent, a timestamp among or just before theirs is enough.
- The cluster has forgotten the producer, and the batch's first record is not dated within seven minutes of the present, by the gateway's clock and the cluster's.
- The producer started before version 6 of the rules.
- The gateway has lost the right to write, and an earlier try may be stored. Or the brokers turn its certificate away.

If a KafkaJS producer is kept after that error, its later sends are stored, unless they equal the failed one or the one after that. A send with the keyed records of its last batch before a split is not refused if it also goes on in that batch's partition.
