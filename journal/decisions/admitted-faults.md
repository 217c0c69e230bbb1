# The faults that the journal admits

Many files here end with something that is left, and most of that was in no list. A model collected 21 such items, and another went through them, first those inside the fault model.

Each part is **fixed**, **open** or **argued**. An open one has a marked test and a row in [the known issues](../../docs/known-issues.md), unless the table says otherwise. An argued one has the reason why no fix can exist. A third model attacked each on paper, and [six fell](#arguments-that-fell). Eight tests were marked as limits, though no argument for them stands, and are marked as bugs again.

| # | Fault | State | Test, or argument |
|---|---|---|---|
| 1 | A machine that is rolled back unmarked, beside f liars, forks the log | Argued | [The proof](../bugs/recovery/unmarked-disk-fork.md#what-cannot-be-closed) holds for any broker that rests only on its machine. A counter elsewhere, as in a pod's orchestrator, moves the question to that: roll both back, and the same three runs fork. It would make the fault rarer, and was not built |
| 2 | The same bit in every copy loses a bundle | Fixed | `TestABundleOutlivesTheSameFlippedBitInEveryCopy` |
| 2 | More damage, alike in every copy of a bundle, an index or the only backup's summary | Argued | If two histories can be damaged into the same bytes, nothing tells which it was. Parity raises the number of bits, and cannot remove it. This does not excuse losing a bundle's sound events with the rest, which is [open](lost-data.md) and has no marked test |
| 2 | Copies on a full disk are not spliced | Not tried | It has no marked test |
| 3 | A file-by-file copy of a running folder | Open | `TestABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents`, `TestABackupWhoseNewestCheckpointHasNoProofIsRecovered`. The first takes a new layout, and neither was tried again |
| 4 | Kept events from before a lost step get into no later archive, and losses past 6,000 ranges rest on a head | Open | `TestOneArchiveGoesOnAcrossAStepThatIsVotedLost`, `TestAnyNumberOfRangesCanBeVotedLost`. Each takes a new format, and was not tried again |
| 4 | A proof lacks the commits of a lost step | Argued | No disk has them, and `verify` never says that there was none |
| 5 | `archive verify` with a key that may not list misses a topic | Fixed | `TestAKeyThatMayNotListGoesByTheListButPassesNothingForWhole` |
| 5 | A service without conditional puts loses a head | Open | `TestAServiceWithoutConditionalPutsKeepsARivalsLaterHead`. A late put under one name always wins, so it takes a name for each head, which is a new format. To refuse such services would stop single archivers, which are safe. Not built |
| 5 | `archive_age` misses a bucket's replicas | Fixed | `TestAReplicatedBucketErasesNothingWhateverItsOwnRules`, by [asking the service](../bugs/archives/versioned-bucket.md#replicas) |
| 5 | It misses snapshots | Argued | A copy that someone makes below or beside the bucket changes no answer that the archiver gets. Keys that are destroyed could be copied in the same way |
| 5 | A commit can be cut from an archive's proof | Open | `TestNoCommitCanBeCutOutOfAProofFromAnArchive`. Heads would have to attest each group's offsets. Not built |
| 6 | A lying leader dates an eager bundle a second early | Open | `TestALyingLeaderCannotDateAnEagerBundleEarly`. Followers could refuse a date from before they had the bundle, but a relay that sends to them late would then frame an honest leader. It takes a date that the relay signs, which is a new format. Not built |
| 6 | Over f slow or lying clocks hold dates back | Argued | Brokers hear the same if those clocks are right and the others fast, where to follow the others would date events late |
| 7 | A group's topics start at different moments, by a count or at the oldest events | Argued | That start names each lane's offset. Any one moment adds events that were not asked for, or skips some that were, and retention may have removed those that it would add. `--since` and the end are of one moment |
| 7 | A Kafka consumer breaks the order across topics | Argued | A client regroups what it has fetched by partition, and tells the gateway nothing of the order in which its program got that. A commit need never come, so the gateway cannot wait for one between two events |
| 8 | Kafka records double or change places under a new id, from over five batches back, or with no numbers | Argued | The resend has the same bytes as a second, equal payment. Digests of all records could refuse both, but never store just the second. With `acks=0` the client has reported success before any gateway has read it |
| 9 | A Kafka consumer that commits without fetching, or kafka-go's reader, passes events | Argued | [A fetch names no consumer](../bugs/kafka/shared-client-id.md), and the reader's jump is the request of one that seeks on purpose |
| 9 | A high watermark is a second old, and a ledger's epoch can be later than the program's | Not tried | The ledger [could name a range of epochs](../bugs/kafka/kafka-commit-in-other-epoch.md). Neither has a marked test |
| 10 | `produce` stores unmarked UTF-16 | Argued | `B0D0` is a sound line, and also two letters in UTF-16. The bytes are stored unchanged |
| 10 | SIGKILL cuts a line of `consume` | Argued | The kernel may end a write to a file part of the way, and the process runs no more. The part has no newline, and its event is not committed |
| 10 | `consume --exec` does not check a closed output | Argued | Go's runtime has by then left exactly what a daemon's `1<>/dev/null` leaves. Without `--exec` the output is the only effect, so both are refused. With it, nothing says whether the command's printing matters, so a refusal would stop daemons whose commands only log |
| 11 | A group whose start the first three rules moved keeps its skips in silence | Open | `TestAGroupThatWorkedFromAMovedStartIsToldFromASoundOne`. [One attempt](../bugs/groups/group-start-moved.md) refused sound groups too, and no other was made |
| 12 | A deleted topic is called an idle session, so that an emitting worker retries | Fixed | `TestAWorkerWhoseResultsTopicIsDeletedCommitsNothingAndSaysWhy`, with [the producer's fix](../bugs/clients/deletion-called-idleness.md) |
| 13 | `recover export --given-up` may list kept events | Fixed | `TestNoKeptBundleIsSetAsideOnceItsChapterHasExpired`, with [three facts in the opening](../bugs/recovery/kept-events-set-aside.md#closed-streams-and-earlier-recoveries) |
| 13 | `status` does not miss a relay that was stopped by mistake | Argued | It gets the same signal as one that is stopped on purpose, and no configuration says which relays there should be |
| 13 | `cert renew` passes a revoked key offline | Argued | A revocation from another machine leaves this one the same. The command says that it could not ask, and brokers refuse the renewed certificate |
| 13 | An honest writer is blamed for a given-up event | Fixed | The script `recover-lost-votes`. The event still cannot be opened, which is open: `TestAnEventOpensThoughAnUnrelatedVoteBeforeItIsLost` |
| 14 | A recovery from a backup loses revocations and reading keys, and keeps a newcomer | Argued | No disk that is left has the revocation, and a hostile member need never answer. Under the eighth rules, the cluster [stays closed](reopening.md) until members have had time to repeat them, or to remove the newcomer |
| 15 | A revoked reader opens earlier events | Argued | It could have opened them before, and nothing makes it forget |
| 15 | It opens sends that were under way | Open | `TestNoDiskKeepsASendForAReaderThatWasRemovedMeanwhile`. It takes shares of each envelope at f+1 brokers. Not built |
| 16 | f+1 leaked keys mislead a client that missed the change | Argued | [The thief sends what the old brokers would](../bugs/keys/kept-keys.md#why-no-fix-can-exist-for-a-client-beside-brokers-that-are-behind) |
| 16 | Stolen admin keys keep out an admin that is no newer | Argued | Brokers cannot tell which holder is the thief, and have only so many places. The member's CA gets past any number |
| 16 | An old cluster file renews a retired CA's certificates | Argued | Offline, the folder is the same as before the vote, when that renewal is how a member changes its CA |
| 17 | One topic's archive shows the offsets and reasons of a group's other topics | Open | `TestOneTopicsArchiveHasNoReasonForARejectionInAnother`. To leave the request out of archives would take the worker's signature from their proofs, and a result's batch would still carry it. Workers would have to sign a hash for each topic, which is a new format. Not built |
| 18 | A participant has an allowance at each relay | Open | `TestAParticipantGainsNoAllowanceByUsingMoreRelays`, `TestAParticipantAppendsItsAllowanceHoweverManyRelaysItUses`. [Two attempts](../bugs/brokers/participants-burst.md) starved honest producers, and no third was made |
| 19 | [Six looser bounds](hostile-costs.md#looser-bounds), and two floods of relays that were never measured | Not tried | Each is a cost, and none is known to lose or misstate anything. None has a marked test |
| 20 | A member's light requests keep out its heavy ones | Open | `TestFreshLightRequestsExcuseALeaderForNoOlderHeavyOne`. The member must itself fill its share of every block. A share's last request may overfill it, so a leader could owe that place to the soonest heavy one. That changes when leaders are blamed, and was not built |
| 20 | Liars raise the least delay to a second | Argued | While an honest broker is silent, every quorum has a liar, and each block really waits for it. It answers just as a far broker would, for which the window must be that wide |
| 21 | Go 1.26.8 has advisories | Open | [No later patch release can be tested here](../bugs/keys/old-standard-library.md). It has no marked test |

## An expired reader opens later private events

This is open, with `TestAnExpiredHoldersReadingKeyOpensNoLaterEvent`. No fix was built, and none can be while a certificate holds no secret. That argument fell, as the last section says.

Take two runs. In one, the member's offline CA renews the holder's certificate, and in the other it does not. Writers see the same configuration in both, so they make the same events. The holder has the same keys in both, and must open those events in the first. So with a broker's disk it opens them in the second. Writers could wait or refuse from the first expiry on, but they would do so in both runs, and each member's renewals would stop every private topic that it reads.

So a renewal must hand over a secret, and writers must change keys by the date. This is the smallest such design that was found.

- A member has a reading key for each period, and each is a hash of the next. A certificate carries the key of its last period, wrapped for its holder, so a renewal is still one file.
- The member publishes the public halves ahead. At one a day, a year is 11,680 bytes for each member and for each topic with a key of its own, in a configuration that every proposal carries whole.
- Envelopes name their period, and execution turns back a batch whose period is over.
- A member that lets its published keys run out either stops the topic or has this fault again.

That changes certificates, publications, envelopes, archives and proofs together, and every reader's certificate would have to be issued again.

## Arguments that fell

These are open bugs, whatever the table says, and no fix has been tried. The model that attacked the other arguments could not break them.

| # | Fault | What could be done |
|---|---|---|
| 1 | A pod that is rolled back forks the log | A counter in its orchestrator. To roll that back too is a wider fault |
| 2 | Two bits are damaged alike in every copy | Parity mends any bounded damage |
| 7 | A Kafka consumer breaks the order across topics | The gateway could wait for a commit at each change of topic, since a consumer that never commits loses its lane anyway |
| | An expired reader opens later events | Brokers could give shares of a key only to certificates that are still valid, so a renewal need not hand over a secret |

The first two keep their tests, which are marked as bugs again. The next three have no test.
