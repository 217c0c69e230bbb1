# Kafka consumers: each connection is served from the committed offset

## The problem

A fetch names no consumer, so it [counts for its caller](kafka-callers.md). Two wrong answers remained. Consumers of two groups with one client id had 306 of 3,600 events repeated, and an end or a rejection in one group stopped the other. And a consumer that leapt forward could commit past events that only a reader of its caller had fetched. The 98 lines of rules about leaps guessed which connection was the consumer's, and [each mending of them](../bugs/kafka/shared-client-id.md) had been broken.

## Two groups of one caller

| Option | Verdict |
|---|---|
| Tell them apart by connection | On paper: librdkafka, franz-go, kafka-go and Java all fetch on a connection that carries no member id |
| Let the groups take turns | On paper: each turn costs both a rebalance |
| A port for each group, or for readers | On paper: the address comes in Metadata, which names no group, and readers that follow the manual use the one port |
| **Refuse the second join, and name `client.id`** | Chosen. If the first consumer has hung up, the second is told to retry, since its program may only have been started again |

## What a connection may be sent

| Option | Verdict |
|---|---|
| One connection for each grant, and a new grant for any other | On paper: franz-go dials again at each change of its lanes, and kafka-go whenever its handler is slow. Each would cause a rebalance with refused commits, and franz-go's would cause the next |
| Let a new connection go on from a closed one | That was the guess. A reader that stops, and a consumer that begins there, send the same bytes |
| Let it go on from one that a commit has shown to be the consumer's | On paper: it is sound, but a cooperative rebalance has two rounds with no commit between, so it would save only some waits |
| **Serve each connection only from the committed offset, or from where it has itself got to** | Chosen |

So whoever gets an event has had every uncommitted one before it, on that connection, and nothing needs to know whose it is. A consumer that dials again waits until it has committed what it had, and nothing is repeated. That takes at most its interval between commits. The manual already asks for under half the stall age, so that wait and the next commit fit in it together.

If a fetch has waited for 6 s with no commit, the lane is left out of one assignment. The client may commit until it lets go. If it then leaves a gap for 6 s again, the fetch is refused.

Where a group allows skips, a connection may leave a gap if no other has been sent more than it. It then has the lane to itself until that is committed, so the ledger lists just what it passed. Three designs that served several connections beside a gap lost on paper. They listed handled events as rejected, or let a tailing reader have every commit refused.

## Figures

Four franz-go consumers with their defaults joined one after another, on 32 lanes at 400 events a second. Each cell is one run of 45 s, on crowded cores. No lane moved for stalling.

| Interval between commits | Longest wait, before | After | Repeats, before | After |
|---|---|---|---|---|
| 5 s | 3.0 s | 1.7 s | 3 | 7 |
| 2 s | 0.65 s | 0.68 s | 2 | 4 |

A broken connection [costs more](../bugs/kafka/held-at-a-gap.md#what-the-wait-still-costs).

The scripts that had shown the two faults now have a step refused, rightly. The second group's consumer gets nothing, and the first has no repeat. The consumer that begins at offset 100 is never served, and is told so.

## What no design can help

A reader fetches a lane from its committed offset and hangs up. The consumer then commits the offset where that stopped, with no event in hand, as Java's does after a seek. A sound consumer whose connection has broken sends the same requests. A second port for readers would leave the same case open on the first.

## What was kept

The hold on [consumers that have yet to hear of a restart](../bugs/kafka/strays.md) stays, with its trace. Such a consumer has no grant at this gateway, so no rule about grants reaches it. Without the hold it is served as a reader, and gets rejected events, as franz-go did. Refusing every fetch without a grant would end readers. The hold decides only how long a fetch waits, and never what a commit may pass.

## Tests

The simulation's clients now break their connections, and its reader reads to the end. Its judge fails if any client is served past an uncommitted event that it was not sent. 120 seeds passed. No seed of the usual 24 caught a connection that goes on from another's place, so that planted bug names a scripted test. An event may now be listed as rejected though another connection was sent it, so that check goes by the connection that passed it. Every stock client's churn test also has its connections broken.

| Deleted test | Its successor |
|---|---|
| `TestTwoGroupsMayShareAClientID` | `TestACallerWorksInOneGroupOfATopicAtATime` |
| `TestAGroupWithAnEndHoldsUpNoOtherGroupOfItsClientID`, `TestAGroupThatIsAheadCostsNoOtherGroupOfItsClientIDACommit`, `TestARejectionStopsNoOtherGroupOfItsClientID` | That, and `TestNoOtherGroupHoldsUpAConsumerWithItsOwnClientID` |
| The four whose names end in `FillTheGapThat…Leaps` or `Leapt` | `TestNoReaderOfItsCallerLetsAConsumerLeap` |
| `TestReadersWithAConsumersClientIDAreServedAtOnceAndCostItNothing`, `TestAReaderOfItsCallerThatIsAheadCostsAConsumerOneCommitAtMost`, `TestReadersAmidWhatAConsumerHasFetchedCostItOneCommitInAll` | `TestReadersWithAConsumersClientIDThatLeaveNoGapAreServedAtOnceAndCostItNothing`, where a reader that is ahead costs none |
| `TestAConsumerGoesOnFromAmidAnAnswerThatBrokeOff`, `TestAConsumerThatHasCommittedMayGoBackOnANewConnection`, `TestAConsumerThatGoesBackOnANewConnectionHasNoCommitRefused`, `TestFetchesCountOnAnyConnectionAndThroughAnEagerRebalance`, `TestFetchesCountAcrossConnectionsAndThroughAnEagerRebalance` | The two of `TestAConsumerThatDialsAgain…`, and `TestFetchesCountThroughAnEagerRebalance` |
| `TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing` | It is back, and marked as the limit above |
| `TestCommitIsNotCreditedToAnEpochInWhichTheProgramHandledNothing` | `TestCommitFromBeforeALanesGrantIsRefused` shows that a commit counts in the epoch in which it is made, as the manual says |
| `TestAConsumerWhosePollOutlastsTheStallAgeHasNoRecordRepeated` | `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge` shows the bound |
