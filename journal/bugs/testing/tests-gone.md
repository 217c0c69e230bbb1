# Tests of open bugs vanished, and the simulator was made gentler

An independent reviewer of the tests' history (a model) found them.

**How it showed.** Of the 90 Go tests that were marked as known bugs at `d94c1eb`, 71 were gone by name at `85cfc302`.

**The cause.** Some went with the code that they tested. Others were deleted, or turned round to require the fault, once their bug was called a limit.

**The fix.** A model that wrote none of the changes compared the old tests with their successors, and restored those that had none. A restored test that is marked shows a bug that is still open. The product is unchanged, and the only cost is the time to run them.

## The 71 marked tests

Names lack the prefix `Test`.

### Back under their own names

| Test | Now |
|---|---|
| `AnUnmarkedOldDiskBesideTwoLiarsForksNothing` | Marked. Two liars of seven and a machine that was rolled back unnoticed fork the log |
| `AClientThatCanKeepNoFileIsNotMisledBesideABrokerThatIsBehind` | Marked. A liar, a replaced key and a broker that missed the change give it an event that the cluster never had |
| `ThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked` | Marked. A restore in place goes unnoticed if a release with no anchor cast the votes that it overwrites |
| `AFolderThatHasVotedSinceItsRestoreIsNotMarkedAtAnUpgrade`, `AFolderWithAHardLinkedBackupIsNotMarkedAtAnUpgrade` | Marked. A sound folder with no anchor must rejoin once |
| `BeforeTheVoteAnOrderedJoinDoesNotBeginAGroupWhoseStartWasMoved` | Marked. The third rules execute such a join if a broker has it ordered |
| `TopicsWhoseEventsAreLargerThanTheirSharesStayWithinAQuarterMore` | Marked. They keep 32 MB with a size of 17 MB |
| `UTF16ThatReadsAsOtherTextIsRefused` | Marked. It is appended |
| `ABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents` | Marked. This copy of a running folder exports no event, and says that it left some out |
| `ABackupWhoseNewestCheckpointHasNoProofIsRecovered` | Marked. Twenty seconds after a recovery from this copy alone, not every broker votes |
| `EveryMomentOfABlockMayFallBetweenABackupsBundlesAndItsVotes` | Marked. Three seconds after its start, the copy's broker still searches for bundles that nobody has. Whether it ever stops was not tried |
| `ABackupThatOutlastsTheNewestCheckpointsIsExportedAndRecovered` | Passes |
| `BackupsWhoseVotesAreLaterThanTheirBundlesAreRecovered` | Passes, with two changes. It runs under the fourth rules for the third, which take no sends. It wants the torn copy's broker among those that the plan names for blocks that are given up, where it wanted that one alone: the plan now names all four |
| `EqualOfAnAcknowledgedRecordIsStoredInANewEpochOnAnotherConnection`, `PaymentThatFollowsAFailedOneUnderItsSequenceIsStored`, `GatewayThatMayNotReadRefusesNoNewRecordInANewEpoch` | Marked, and written anew for the present gateway. A new record is refused |
| `CommitIsNotCreditedToAnEpochInWhichTheProgramHandledNothing` | Marked, and written anew. The commit counts in the later epoch |
| `KafkaGoWriterWithItsDefaultAcksKeepsEachKeysOrder` | Marked. In eight runs of nine, 1,400 to 11,900 of 50,000 records were out of order |
| `KafkaJSThatNamesNoPartitionStoresKeylessRecordsOnceThroughKills` | Marked. One run stored three payments twice |
| `SaramaWithItsDefaultMetadataRetriesOutlastsARestartOfFiveSeconds` | Marked. In one run, 83 of 100 sends failed |
| `PaymentThatEqualsAFailedOneEvenInItsTimestampIsNotLost`, `RecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` | Marked |
| `AConsumerIsNotLedIntoAGroupThatIsMadeAgain` | Passes |
| `AWorkerKeepsLanesThatNearlyAllSourcesAreLateWith`, `AWorkerThatIsShortOfProcessorsForAWhileKeepsItsLanes`, `SlowCallsThatFillAWorkersMemoryHoldUpNoOtherLane`, `ALastingFloodTakesNoLaneFromAnHonestWorker`, `AFloodOfHalfTheLanesHasNoHonestMemberBlamed` | Marked |
| `ACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds`, `AnIdleCallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds`, `HellosThatTakeEveryPlaceWithinAHandshakeCrowdOutNoNewHost` | Marked |

### Not restored

| Test | What shows its behaviour now |
|---|---|
| `AMovedGroupOfTheFirstRulesThatWasJoinedIsRefusedUntilItHasACommit`, `AMovedGroupThatWasJoinedIsRefusedThoughRetentionHasPassedItsMaking` | The call that they tested is gone. The marked `AGroupThatWorkedFromAMovedStartIsToldFromASoundOne` shows that such a group counts as sound, under the third rules. **None** shows it under the first |
| `AConsumerIsToldOfAnUndoneLockThoughItsPlaceHasExpired` | `AConsumerIsToldOfAnUndoneLockThoughItCannotCompare` has the case, and passes |
| `AKeptCopyWithAGivenUpChangeYieldsToAnExportThatTellsOfNoRecovery` | **None** asks for it, and it is not fixed. The export is the old file byte for byte, and in `AKeptCopyOutranksAFileOnlyByWhatItsChainProves` the case "an old file" requires that the copy wins |
| `ALaterRecoveryFromTheSameBackupsUsesLaterTermsThoughAllClocksWereAhead` | `ALaterRecoveryFromTheSameBackupsHasAHigherSerialThoughAllClocksWereAhead` passes, by the admins' records of what they signed. **None** has those records lost too |
| `AClientThatNeverSawAChangeOfKeysTakesNoEventFromTheOldOnes` | The marked `AClientWithANewCopyOfAnOldFileTakesNoEventFromReplacedKeys` has the same brokers and check |
| `RetryLearnsItsOffsetThroughAGatewayThatMayNotRead`, `RetryLearnsItsOffsetThoughItsRecordIsOutOfReach` | `EachOfTheLastFiveBatchesLearnsItsOffsetAmongEqualRecords` passes. Its gateway may not read, so every record is out of its reach, though none has expired |
| `RetryLearnsItsOffsetAfterItsNameWasReusedAndTheGatewayRestarted`, `RetryLearnsItsOffsetAfterMoreSessionsThanACursorLists` | `ShortLivedProducersLeaveNoSessionAndAreRemembered` passes, after 240 other producers' sessions and a crash. The test above has eight connections of one producer, where the old one had 30 sessions |
| `RetryLearnsItsOffsetThroughAGatewayThatMayNotReadAfterAStopInAnOutage` | `RetryLearnsItsOffsetAfterAStopInAnOutage` is the same case, and passes |
| `AnotherProducersEqualOfAnAbandonedRecordIsStored` | The last step of `ANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond` passes, though its first record was answered |
| `BackdatedRecordIsStoredInANewEpochThoughEarlierOnesAreOutOfReach` | That test stores a backdated record in a new epoch. **None** does so after the earlier ones have expired |
| `GatewayThatMayNotReadRefusesOnlyWhatMayBeUnansweredAfterARestart` | The marked `GatewayThatMayNotReadRefusesNoNewRecordInANewEpoch` shows the refusal. **None** bounds how many are refused |
| `UnansweredRecordIsStoredOnceUnderANewProducerIDAfterARestart` | The marked `RecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` fails even with no restart |
| `KnownClientThatLeavesOverTenAnswersUnreadHasNothingStoredAgainInANewEpoch`, `UnknownClientThatLeavesOverTenAnswersUnreadAndDatesAnewHasNothingStoredAgainInANewEpoch` | The marked `RecordFromOverFiveBatchesBackIsNotStoredAgainInANewEpoch`. It now takes only six batches |
| `QuietProducerThatMayDateAnewIsServedByAGatewayThatMayNotReadAfterNamesWereReused`, `OlderProducersBackdatedRecordIsServedAfterAnotherGatewayForgetsLaterOnes` | Gateways no longer reuse names. `AForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries` serves a quiet producer's new record, and still refuses a forgotten one's backdated record |
| `RetryThatANewRecordOvertookIsNotStoredAgainThoughItWasDatedAnew` | **None.** It was of a forgotten KafkaJS producer that retries a record under a later sequence and date, which looks just like a new record. The refusal of older sarama does not cover it |
| `BatchThatAReleasedGatewayHeldUpIsStoredOnce` | `ARetryOfWhatTheFourthReleasesGatewayStoredIsNotStoredAgain` shows that the old gateway's open session can append no more. **None** has the old gateway open its session afterwards, as the old test did |
| `RetryOfWhatAReleasedGatewayStoredIsAcknowledgedThoughItCannotBeRead`, `BackdatedRecordOfAReleasedGatewaysProducerIsStoredInANewLaneAndEpochThoughTheGatewayMayNotRead` | **None** asks for these. The same test requires that a doubtful batch is refused |
| `BatchThatOlderSaramaBuildsOutOfOrderIsNotStoredSo`, `EqualRecordsThatOlderSaramaGivesOneSequenceAreNotAcknowledgedAsOne`, `RecordThatOlderSaramaRetriesBehindANewOneOfALaterEpochIsNotStoredAgain` | `OnlyASaramaThatMayBeOlderIsRefusedIdempotence` passes: no numbered batch of that client is stored |
| `OlderSaramaHasNoLaterRecordRefusedInANewEpoch`, `RetryThatSaramaDatesAnewGetsItsOffsetUntilASendHasFailed` | They wanted that client served, and it is refused. The marked `RetryThatIsDatedAnewLearnsItsOffset` has the second for any client |
| `ReaderWithItsClientIDDoesNotKeepAConsumerFromCommitting`, `ReaderThatBeginsAtAKilledConsumersCommitIsServed`, `ReaderThatBeginsAtAVanishedConsumersCommitIsServedLongAfterItsSessionTimeout`, `ReaderIsServedAfterAnyStaticMemberHasClosed` | `ReadersWithAConsumersClientIDAreServedAtOnceAndCostItNothing` has all four, and passes |
| `ProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch` | **None** is needed, since records have no epoch any more |
| `RecordThatCameWithNoEpochCannotBeCommittedByAConsumerThatForgotItsMemberID` | `AnotherProgramsFetchesDoNotCountForAConsumerWithItsClientID` passes for two processes. For one, `AReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing` is marked |
| `GatewayThatStartedInAHistoryThatWasGivenUpServesATopicThatLostNothing`, `APlainProducerThatLostNothingIsNotToldOfTheLossOfAnotherWithItsClientID`, `ClientIsNotToldOfALossInALastBlockThatWasKeptUnproven` | The marked `ARecoveryThatLostNothingStopsNoKafkaClient`. Every recovery now stops every client |
| `ClientIsToldOfTheLossOfAnUndoneRecoverysLock` | `GatewayServesOnlyAfterTheVeryRecoveryThatItWasGiven` passes, for that reason |
| `AConsumerIsNotLedIntoAGroupThatWasMadeAgainWhileItsGatewayWasDown` | `AConsumerIsNotLedIntoAGroupThatIsMadeAgain` has the case, and passes |
| `ConsumerThatLostALaneBeforeItsCommitGetsSmallAnswersThatGrow` | `ConsumersThatPollSlowlyGetThroughABacklog` shows the progress that small answers are for. It does not check that they grow again |

## The passing tests of `two_gateways_test.go`

They held one gateway up inside the old appender, which is gone, so they cannot be restored as they were.

| Test | What shows its behaviour now |
|---|---|
| `BatchForWhichTwoGatewaysOpenAtOnceIsStoredOnce`, `ProducersThatSendEachBatchToTwoGatewaysAtOnceStoreItOnce` | `BatchesThatAreSentToTwoGatewaysAtOnceAreStoredOnce`, with one producer for eight, and with a check of each offset |
| `BatchThatOneGatewayHeldUpIsNotStoredBehindItsCopyInANewEpoch` | `NewEpochEndsTheOldOneInItsOwnLaneAlsoAfterARestart` and `RecordsSentAgainUnderNewEpochsInAnOutageAreStoredOnce`, each with one gateway at a time |
| `NewEpochAtAGatewayThatGaveABatchUpFindsItUnderAnothersName` | The case "another one takes over" of `RecordsWhoseAnswersWereLostAreNotStoredAgainInANewEpoch` |
| `RetryThatComesBackToAGatewayThatHadGivenItUpIsStoredOnce` | No scripted test. `GatewaysKeepEveryPromiseThroughFaults` sends retries to any of three gateways, by chance |
| `RetryOfAProducerThatAnotherProcessHasForgottenIsRefused` | `AForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries`, but not for a partition's first batch, which the old test had. That is now stored again, and `APartitionsFirstBatchThatIsRetriedAfterADayIsStoredOnce` is marked |
| `ProducerThatStartsAtAnotherGatewayCostsANewOneNoRetry` | **None.** It was of the old appender's list of names |

## Tests that were renamed with a fix

| Test | Its successor |
|---|---|
| `AGroupBelowTheKeptStartHoldsOnlyWhatTooFewArchivesHave` | `UnderTheFifthRulesAGroupBelowTheKeptStartHoldsOnlyWhatTooFewArchivesHave`. It required a bug that the sixth rules fix |
| `ALateGroupIsNamedWhateverItsStallAgeAndThoughItIsNotWatched` | `ALateGroupIsNamedFromItsStallAgeOnThoughItIsNotWatched`, since the console now judges as `status` does |
| `PastItsSizeAStepWaitsForAllButFArchivesAndAtLeastOne` | `PastItsSizeAStepWaitsForAllButFArchivesAndForAnHonestOne`, which is stricter |
| `OnlyDistanceOrALyingLeaderExcusesAnEarlyDate` | `OnlyALyingLeaderExcusesAnEarlyDate`, which is stricter |

## Older names in the journal

Some older bugs' files name tests that went before the fifth release, about 140 in all. Nearly all went when the gateway stopped remembering and guessing (`eb47632d`, `4db96d81` and `27c97547`), or when recovery was rebuilt on eras (`272e328b`, `2307988c` and `cb810274`). Only those that were marked are accounted for above. Nobody has matched the others to successors one by one.

## What the simulator's changes hide

All of these still stand. They were judged by reading, and their seeds were not run again.

| Change | What it hides |
|---|---|
| `b2e0ac8c`, `arena.go`: after seed 207 failed, a contest's load comes from a member that does not lie | No contest has a liar pace its load. When the load paused, an owner kept a stalled lane for 11 s, since the group gave it the 16 stall ages of a busy lane for the usual 8. That [behaviour](contest-load-paced-by-a-liar.md) is unchanged, and the contests no longer meet it |
| `c45f83c2`, `archives.go`: after seeds 3102390 and 3102973 failed, the writer stops once the run waits only for the reader | A replay from an archive that is too slow ever to reach a start that keeps moving. The goal, the limit and the check that no unclaimed event goes are the same |
| `c45f83c2`, `meter.go`: after seed 3102144 failed, vouchers of requests in a broker's own vote log do not count toward 256 signatures a step | A real stall of the loop, while a broker that starts opens the blocks of its last votes. The exemption is not confined to a start, so it would also excuse a running broker that opened such a request on its loop |
| `c45f83c2`, `witness.go`: after seed 3103359 failed, a drained store may have a twin that was not ordered | Nothing now. It guessed the winner from reports, and now records the hash that was executed |
| `a4d5c4ea`, `govern.go`: the admin rests for up to 300 ms in the calm | Faults that need blocks to follow each other without a pause in the calm, in 12 of 13 seeds above 300. Storms and CI's seeds are as busy as before. Its change to `meter.go` only exempts less |
| `7a754549`, `witness.go` and `cover_test.go`: a synced decision covers WRITEs for 12 heights, for 4 | Nothing. The protocol's own cover grew to 12 in that commit, and a restarted broker sits as many out. Both checks have their own constant, so a longer reach would fail them |
| `7a754549`, `witness.go`: two votes conflict only if they name one parent | Two votes of an honest broker at one height and term on different parents, which the protocol now allows. Two decisions at one height are judged separately |
