# Where the manual promised less than the brief

[The list of promises](promises.md) ends with twelve such places, as of the third release. This is how each stood at the fourth release. [The known issues](../docs/known-issues.md) say what is open now.

| # | The difference | State | Evidence or argument |
|---|---|---|---|
| G1 | An event is lost if its f+1 honest disks are destroyed, and waits while they are down | Cannot be closed | An append must succeed while f members are silent, and f of the 2f+1 that answer may lie. So only f+1 members are sure to have it, and nobody can serve bytes that are on no running disk. Copies at sibling stores would raise the number of machines, and not end the case. Crashes alone lose nothing: `TestAllBrokersLosingPowerLosesNothing` |
| G2 | A leader or relay can delay a producer with no bound | Closed | A producer leaves a slow relay ([the bug](bugs/clients/slow-relay-kept.md), `TestAProducerLeavesASlowRelayForAnotherOfItsMembers`, `TestAGuestSoonLeavesARelayThatAnswersEverMoreSlowly`). A leader must order bundles and forwarded requests ([the bug](bugs/brokers/leader-censors-requests.md), `TestLeaderThatCensorsABundleIsReplaced`, `TestLargeRequestsDoNotLetALeaderStarveOtherMembers`) |
| | They can still favour one within those bounds | Cannot be closed | A short delay on purpose looks just like a slow link. A rule that punished it would depose honest leaders |
| G3 | `allow_skips` and `copies = digest` weaken a commit | Cannot be closed, and both are off by default | The first exists to skip. With the second, one broker sends the bytes, and it may be in league with the worker. The defaults hold: `TestSkippingNeedsTheGroupsLeave`, `TestAWorkerCannotSkipTheBytesWhereCopiesAreFull` |
| | A Kafka commit shows only what the gateway sent, and a hostile worker can commit and do nothing | Cannot be closed | A Kafka client's commit is a bare offset, with no receipt. And no message can show what a program did with bytes that it has |
| G4 | The rules against stalling move more than the fewest lanes | Open | `TestALastingFloodTakesNoLaneFromAnHonestWorker` and `TestAFloodOfHalfTheLanesHasNoHonestMemberBlamed`. [The bug](bugs/private-topics/hostile-writer.md) argues that a fix would give hostile owners more time |
| | A begun handoff is never called off, and a silent worker counts as gone | Cannot be closed | The owner may already have let go, with its release on the way. A worker that sends nothing looks just like a dead one, whose lanes must move |
| G5 | Healthy workers lose lanes in outages and overloads | Open | `TestAWorkerThatIsShortOfProcessorsForAWhileKeepsItsLanes` ([the bug](bugs/groups/lanes-lost-with-stores.md)) and `TestAWorkerKeepsLanesThatNearlyAllSourcesAreLateWith` ([the bug](bugs/brokers/burst-at-stores-feeds-itself.md)). Other causes are fixed: `TestAPowerLossOnSlowLinksCostsNoLane`, `TestTheBacklogOfAnOutageEndsNoSessionThatOutlastedIt` ([the bug](bugs/groups/workers-behind-a-crowd.md)), `TestAnOutageCostsNoLaneWhereHandlersDifferInSpeed` ([the bug](bugs/disks/catching-up.md)). `crowd-without-quorum` passed in one run, and the large runs were not repeated |
| G6 | Hostile owners could delay events with no bound | Closed | [The bug](bugs/groups/tied-members.md), `TestTwoSlowMembersBesideFewHonestOnesCannotDelayEventsWithoutBound` |
| | They can still delay one by [up to 20 stall ages](../docs/groups.md#stalling-and-flapping), or more while most are behind | Cannot be wholly closed | Brokers see only offsets, so an owner that holds back looks like an honest one with a slow call or a burst. Any shorter bound takes more lanes from honest owners, against G4 and G5. These figures are a choice, and not proved to be the least |
| G7 | A group went on falling behind after a power loss | Closed in the simulator | [The bug](bugs/brokers/burst-at-stores-feeds-itself.md), `TestAGroupGainsAfterAPowerLossOnSlowLinks`. `TestOverloadPasses` still excuses the missed goals of speed, and real machines were not measured again |
| G8 | Without a quorum, a write that has left the client is unknown, and not refused | Cannot be closed | A client that hears nothing cannot tell a lost write from a lost answer, so to say "refused" could be false. It can only wait, or say that it does not know. What has not left is refused: `TestAbandoningLeavesTheSentUnknownAndTheUnsentRefused` |
| G9 | An old disk that nobody marked counts as a fault | Closed, where the restore leaves a trace | [The bug](bugs/recovery/unmarked-disk-fork.md), `TestAnAnchoredLogMarksItselfOnlyIfItMayBeOld` |
| | The same for a snapshot of the whole machine, or a restore with no trace beside an earlier release | Cannot be closed | Such a broker has the same disks and messages as one that only restarted while f others are silent. That one must vote, so this one does too ([the proof](bugs/recovery/unmarked-disk-fork.md#what-cannot-be-closed)). An eighth member covers one: `TestFewerLiarsAndOldDisksThanTwoQuorumsShareForkNothing`, `TestThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked` |
| G10 | With stores and no standalone relay, producers depended on their own voter | Closed | [The bug](bugs/brokers/dead-voter-no-appends.md), `TestProducersOutliveTheirOwnVoterWhenAllMembersHaveStores` |
| G11 | Recovery fails if every copy of a bundle is lost | Open | `TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost` ([the bug](bugs/recovery/lost-bundle.md)) |
| | A lost event kept later history on the disks | Closed, by a vote | `TestAnEventThatEveryBrokerHasLostHoldsNoDisk` ([the bug](bugs/disks/lost-event-holds-disks.md)) |
| | Recovery fails with neither a signed checkpoint nor the first blocks | Cannot be closed | Nothing is then left from which to work out the state. One that fewer than f+1 have signed may be a liar's. One copy of a signed one is enough: `TestEmptyDisksTakeAProvenCheckpointFromItsOnlyHolder` |
| | Hostile sources could hide a loss | Closed | [The bug](bugs/recovery/untold-loss.md), `TestLostEventsAreDatedPastAllThatWasKeptThoughTheClocksStandStill`, `TestASourceCannotHideALossAfterBlockTimeSteppedBack` |
| G12 | Proofs of given-up blocks verified, and could accuse an honest broker | Closed, given a cluster file that lists the recovery | [The bug](bugs/recovery/framed-after-recovery.md), `TestAProofStandsOnlyIfItsBlocksWereKept`, `TestNoHonestBrokerIsCalledALiarAfterARecovery` |
| | A lost event's proof still verifies if its date does not give it away | Open | `TestAProofOfAReplacedBlockIsRefusedWhateverItsDate` |
