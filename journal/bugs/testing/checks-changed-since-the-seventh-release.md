# The checks that changed since the seventh release

A model that wrote none of them read every hunk of a test, script, scenario or checker that lost or changed a line after `62d17169`. For [the unreleased work](../../decisions/unreleased-work.md) before that commit, it compared the bodies of the tests that `0b27131f` has. [An earlier review](checks-changed-since-the-sixth-release.md) has the rest of that work.

## Earlier rules execute as they did

It also read each change to `internal/core` and `internal/format`, and found none that reaches the first seven rules. No request has gained a field. A dated batch is malformed under those rules, as it is to the release, and only a recovery under the eighth sets the opening's new flag.

Both builds then executed chains that `0b27131f` had made, and gave the same roots, snapshots, assignments and records. Those were 96 new seeds of the recorded script, and 275 chains with 45,897 blocks from the simulator and the state's tests. In 32 of the 275, both replays stopped early at the same block. The release's tests of the group's model also gave the same records and snapshots in both builds, and its tests of agreement, control, state and formats pass on the new code under the seventh rules.

## Restored

| Test | What had happened |
|---|---|
| `TestAStoreFindsItsVotersArchive` | It went with temporary S3 keys, though only one of its two cases used them |
| `TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls` | Three cases had been changed to let a worker begin other lanes with 32 events, though its only call had been cut off. So a slow handler could be cut off again in each lane that it inherited. Such a worker begins them with one event, as in the release |

## Weaker, each for a reason

| Test | What it now allows | Why |
|---|---|---|
| `TestRoguesGainLittleByArrivingInAStormOrOneByOne` | It passed, and is now marked. A new test allows 10 and 13.5 s, where it has 8.5 and 11.5 | [The longer notice](../../decisions/notice.md) costs that |
| `TestAWarningAddsNoSourceForAHungCall`, `TestTheLogsSayWhyALaneStalled` | 2 s more, and a second more on the clock | The same |
| `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge` | It does not judge a lane's first commit | That has 9 s, and tests of its own |
| `TestEvenOneStalledLaneMovesInTheEnd` | Its last check waits until the held member has no lane | The bound on delay holds for all that time |
| `TestALaneStaysOnlyIfAnHonestBrokerWithholdsItsNextEvent` | An owner that f+1 brokers keep waiting loses the lane after 80 s, where it never did | [Debts can be faked](../groups/excuses-without-end.md) |
| `TestALaneThatTricklesStaysOnlyIfItsOwnerCommitsWhatItWasSent` | An owner five events ahead of a debt keeps its lane. One thirty ahead does not | [The case demanded a bug](../groups/prompt-commit-voids-a-debt.md) |
| `TestALaneIsAskedBackForLoadOnlyAfterALongWaitBehindItsWorkersOthers` | A lane that drips moves after an outage too | It keeps the old cases under the seventh rules |
| `TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls` | Larger calls, and full ones in other lanes of a worker whose calls have succeeded | They fit the notice, and one hung call says nothing of other lanes |
| `TestOnlyDamageFromTheLatestDecisionOnSetsTheMark` | Damage to a decision is harmless once a later frame has it again | No vote that is needed lies before that frame |
| Planted bugs | One may take out a second guard too | That guard would mask it |

The other changes follow a new name or type, or ask for more. Tests of lost bundles flip two bits, since one is now mended. No test has newly been marked as a limit, and eight are bugs again.

## Gone

| Test of `0b27131f` | Its successor |
|---|---|
| `TestAfterARecoveryThatMayLoseVotesNothingGoesUntilMembersResumeRetentionInThatEra` | `TestAfterARecoveryThatMayLoseVotesNothingGoesUntilMembersReopenInThatEra`, with the same checks |
| `TestAKeyThatMayNotListGoesByTheListButMakesNoCopyThatPassesForWhole` | `TestAKeyThatMayNotListGoesByTheListButPassesNothingForWhole`, which is stricter |
| `TestACommonOutlineHasNoLiarsHeightThoughFewAnswer`, which was marked | `TestALiarsHeightInAnOutlineStopsNoReadAtARecoveryThatLostNothing` and `TestALiarsHeightInAnOutlineHidesNoLoss` |
| `TestALaneThatCameLateIsChargedToWhoeverMadeItSo` | `TestAnOwnerAnswersOnlyForItsOwnPartOfAWait` |
| `TestNobodyIsNamedForAWaitThatBeganAfterItsTime` | `TestAnEarlierOwnerIsNamedOnlyIfTheClusterTookTheLaneDuringThisWait` |

These were never released, and went with their features, so they have no successors. The tree of `62d17169` has them.

| Feature | Tests |
|---|---|
| Caps | `TestACapBindsAProducerThatHeedsNoGrantAndKeepsRedialling`, `TestACapHoldsWhileProducersComeBackToARestartedRelay`, `TestACappedApplicationIsSlowedAtItsOwnRelayAndLosesNothing`, `TestACappedApplicationKeepsToItsCapAtAnotherMembersRelay`, `TestCapsAreReadByName` |
| Temporary S3 keys | `TestS3KeysFromANamedPipeAreReadOnlyOnce`, `TestTemporaryKeysAreSentWithTheirTokenAndRenewedFromTheirFile` |
| Kafka's requests to make topics, to describe groups in the newer form, and for the latest timestamp | `TestAFrameworkThatMakesSureOfItsTopicsIsToldWhatToRun`, `TestGroupsAreListedByTypeAndDescribedInTheNewerForm`, and two checks in `lookup_cost_test.go` |
| Kafka's transactions | `TestACommitWaitsOutAnOutage`, `TestALateBatchJoinsNoOtherTransaction`, `TestALateRequestEndsNoOtherTransaction`, `TestAPrivateTopicThatTakesOnlyAGroupsResultsTakesItsTransactions`, `TestASuccessorFencesAZombie`, `TestATimeoutOfOverAMinuteIsRefused`, `TestATransactionAppendsItsRecordsWithItsOffsetsOrNeither`, `TestATransactionFailsOnceItsLaneHasMovedOrStartedAgain`, `TestATransactionKeepsAKeysOrderAcrossASplit`, `TestATransactionListsTheEventsThatNobodyCanOpenEvenAfterAnotherHasFailed`, `TestAnIdleProducerFreesItsSessionAndGoesOnInItsEpoch`, `TestAnotherGatewayTellsARepeatedCommitFromALostTransaction`, `TestFranzSettlesOnceInAnnouncedTransactions`, `TestFranzSettlesOnceInTransactions`, `TestJavaExampleSettlesOnceInTransactions`, `TestKafkaTransactionsAreRefusedUntilTheSeventhRules`, `TestLargeEventsAreSettledOnceThroughAGatewayThatMayOnlyWorkAndProduce`, `TestLibrdkafkaSettlesOnceInTransactions`, `TestNoTransactionCrossesARecovery`, `TestOneTransactionFailsAfterEachUpset`, `TestOpenTransactionsHaveABoundedShareOfMemory`, `TestTheLogHasWhatTransactionsWereToldThoughRequestsComeLateAndGatewaysChange`, `TestTheProofOfATransactionsRecordNamesAllItsLanes`, `TestTheSimulationCatchesPlantedBugs`, `TestTransactionsKeepEveryPromiseThroughFaults`, `TestWhatCannotBeSafeIsRefusedInTimeToAbortAndLogged`, and the audit's `transactions-are-whole` |
| A named toolchain, which was [undone](../keys/old-standard-library.md) | `TestTheProgramAsksForAPatchedGo`, which came and went after that commit |

## With the work on spare capacity

A model that wrote none of them read every test and check that changed from `501efc81` to `0c66f679`. It found the rest as strict as before, or stricter.

| Test or check | What it lost | Verdict |
|---|---|---|
| `TestWorkersDoNotChurnWhenEverySourceIsSlow` and `TestSourcesThatAreMerelySlowAreLeftInSeconds` | The standby's commit counted fewer changes, and evened out the pauses | **No cause, so both were restored.** Two cases that passed at `501efc81` then failed, and are marked: brokers that all pause often, and sources that stutter together |
| The tests of one spare, and of settling beside two liars | They allow waits of 25 ms, where they allowed 5 | That is the standby's stated cost |
| `TestBesideTwoLiarsAWorkerKeepsEveryHonestSource...`, and `TestASourceThatTrailsIsExcusedOnlyJustAfterAnOutage` | They count neither the standby nor a race as a spare | Weaker, with cause |
| `TestWorkersThatShareAFullLinkShedTheirSpares...` | Its workers have spares only at first | The same assertions on a milder case |
| The audit's `fewest-moves` | Lanes may have grown late between two descriptions | It has cause, **but goes further, and is not yet tightened.** Any gap of 2.5 s excuses every member with two lanes, and can double the moves that are allowed. It hides no loss or wrong owner |
| `TestASlowHomeTurnsAwayItsCutOfWorkersButNoneThatComesBack` | It became `TestAWorkerThatMustMoveAndStays...` and `TestOnlySlowHomesLoseWorkersAndEachKeepsItsPart` | As strict |
