# Forty-four marked tests of the gateway went with its rewrite

This is the gateway's part of row T3 of the list of known faults. An independent reviewer of the tests' history (a model) found it. The table matches each, by the behaviour that its name states, with what shows that now.

| Marked at d94c1eb | Now |
|---|---|
| `PaymentThatEqualsAFailedOneEvenInItsTimestamp…`, `RecordWhoseAnswerWasLost…UnderANewProducerID`, `KafkaJSThatGivesNoTimestampHasNoSendFail…` | Restored, and marked |
| `UnansweredRecord…UnderANewProducerIDAfterARestart` | The marked `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` |
| `RetryLearnsItsOffsetThoughItsRecordIsOutOfReach`, `…AfterItsNameWasReused…`, `…AfterMoreSessionsThanACursorLists`, `…ThroughAGatewayThatMayNotRead` | `TestEachOfTheLastFiveBatchesLearnsItsOffsetAmongEqualRecords` and `TestShortLivedProducersLeaveNoSessionAndAreRemembered` |
| `RetryLearnsItsOffset…AfterAStopInAnOutage` | `TestRetryLearnsItsOffsetAfterAStopInAnOutage` |
| `BackdatedRecordIsStoredInANewEpoch…`, `GatewayThatMayNotReadRefusesNoNewRecord…`, `GatewayThatMayNotReadRefusesOnlyWhatMayBeUnanswered…`, `EqualOfAnAcknowledgedRecordIsStoredInANewEpoch…` | Partly still so, as the manual says. `TestANewEpochsBatchFromInsideAStoredOneIsRefused` and `TestANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond` show what is refused |
| `AnotherProducersEqualOfAnAbandonedRecordIsStored` | The last step of the latter |
| `PaymentThatFollowsAFailedOneUnderItsSequenceIsStored` | Still refused, as promised: `TestOtherRecordsUnderAStoredSequenceAreRefused` |
| `QuietProducerThatMayDateAnew…`, `OlderProducersBackdatedRecord…` | Names are no longer reused. `TestAForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries` shows what forgetting costs |
| `BackdatedRecordOfAReleasedGatewaysProducer…`, `BatchThatAReleasedGatewayHeldUp…`, `RetryOfWhatAReleasedGatewayStored…` | `TestARetryOfWhatTheFourthReleasesGatewayStoredIsNotStoredAgain`, in which a doubtful batch is still refused |
| `KnownClientThatLeavesOverTenAnswersUnread…`, `UnknownClientThatLeavesOverTenAnswersUnread…` | The marked `TestRecordFromOverFiveBatchesBackIsNotStoredAgainInANewEpoch` |
| `RetryThatANewRecordOvertook…`, `BatchThatOlderSarama…`, `EqualRecordsThatOlderSarama…`, `RecordThatOlderSarama…`, `RetryThatSaramaDatesAnew…`, `OlderSaramaHasNoLaterRecordRefused…` | `TestOnlyASaramaThatMayBeOlderIsRefusedIdempotence` |
| `KafkaGoWriterWithItsDefaultAcks…`, `KafkaJSThatNamesNoPartition…`, `SaramaWithItsDefaultMetadataRetries…` | No test shows these clients' own defects. Each has one of the manual's remedy |
| `ReaderWithItsClientID…`, `ReaderThatBeginsAtAKilled…`, `ReaderThatBeginsAtAVanished…`, `ReaderIsServedAfterAnyStaticMember…` | `TestReadersWithAConsumersClientIDAreServedAtOnceAndCostItNothing` |
| `CommitIsNotCreditedToAnEpoch…`, `RecordThatCameWithNoEpoch…`, `ProgramWithTheOwnersClientID…` | Records have no epoch any more. `TestManualsRecipesSettleEachPaymentOnce` needs none |
| `GatewayThatStartedInAHistoryThatWasGivenUp…`, `APlainProducerThatLostNothing…`, `ClientIsNotToldOfALoss…` | The marked `TestARecoveryThatLostNothingStopsNoKafkaClient` |
| `ClientIsToldOfTheLossOfAnUndoneRecoverysLock` | `TestGatewayServesOnlyAfterTheVeryRecoveryThatItWasGiven` |
| `AConsumerIsNotLedInto…WhileItsGatewayWasDown` | `TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain` |
| `ConsumerThatLostALaneBeforeItsCommit…` | `TestConsumersThatPollSlowlyGetThroughABacklog` |

The seven of `two_gateways_test.go` were of the old appender's names and sessions. `TestBatchesThatAreSentToTwoGatewaysAtOnceAreStoredOnce` has the plain case. In `TestGatewaysKeepEveryPromiseThroughFaults`, batches are held up, given up and sent again in new epochs among three gateways.
