# Where the gateway's look for a new epoch's copies fell short

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. Nothing looks in the lane. A client that leaves over five batches unanswered can have them stored again, as in Kafka.

[The look in the lane](../clients/endless-refusals.md) took a record for new in several cases where it had not ruled out a copy. The tests give written batches to the appender, and are in `renumbered_limits_test.go` and `failed_send_test.go` (both deleted in eb47632d) of `internal/kafka/appender`. A client that came back from another gateway has [its own file](two-gateways.md).

| How it showed | The cause | The fix |
|---|---|---|
| A record that was trimmed or over a million events back was stored again, if later ones had older dates | The look guessed from rising dates what it could not read | The guess is gone. If it cannot read the client's window, it refuses |
| The first of eleven unanswered batches was stored again | The gateway remembered ten and looked for ten | The look reads on past the window while the dates allow an equal, for up to 65,536 events, unless this process has seen the client keep to its window. A client that is seen to pass its window is always looked for, and has no window at a gateway that may not read |
| A batch just before a 16,777,216th record was stored again | The cursor's 24 bits were taken for the number of events | The cursor marks the lanes that have wrapped, in the place of its fifth session. Released gateways can still read it |
| A record was stored again after five later sessions had written to other lanes | The cursor no longer listed its session | An equal from any older session is refused |
| A record was stored again when the send that passed over it was fenced | The gateway struck it off as soon as that was sent | After any failed send it goes by the lane, as after a restart |
| A client that kept its epoch was refused for ever by a gateway that may not read | Only a later epoch showed that a refused batch was dropped | Another record in its place shows that too |

**Cost.** More batches get `UNKNOWN_SERVER_ERROR` at the start of an epoch: those that are dated no later than the producer's newest stored record while its window is out of reach, and, after a restart, the equal of a record from just behind the window. Speed was not measured.

## A client that leaves over ten answers unread

Kafka allows an idempotent producer five in a partition. One that broke that rule got a copy in its next epoch, if the gateway had written each answer in time. Only the client knows whether it read them, and one that keeps the rule and makes an equal payment sends the very same requests. Dropping the window for every client was tried. A gateway that may not read then refuses as many records as the client ever stored, which was [a bug of its own](../clients/endless-refusals.md).

**The fix.** The gateway counts on the window only for a client that names itself as librdkafka, franz-go, sarama or Java's. Any record of another client's earlier epochs may come again, on any connection. The tests are `TestOverTenBatchesWhoseAnswersWereWrittenButNotReadAreNotStoredAgainInANewEpoch` and `TestUnknownClientThatLeavesAnswersUnreadHasNothingStoredAgainInANewEpoch`.

**Cost.** Such a client's first records of a new epoch are refused if they equal any that it stored, or if the gateway cannot read all of those. A record that is dated after them all is spared or, if its client may date a retry anew, [looked for only within the window](old-producers-refused.md#a-new-epoch-of-a-client-that-gives-no-known-name).

**What is open.** A client of those four names that broke the rule would still get a copy. `TestKnownClientThatLeavesOverTenAnswersUnreadHasNothingStoredAgainInANewEpoch` is marked for it.

## A count that wrapped at a released gateway

Its cursor after 16,777,216 records is that of a producer with none, so the look ended too soon or never began. Reading on past the count helped only a gateway that could read the record, and only if the count was not just 0.

**The fix.** Every cursor of this build says in its fifth word which counts have wrapped, if any. A released gateway drops that word as it signs the cursor, so every count of a cursor without it is taken to have wrapped. The tests are `TestBatchAtWhoseEndAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch` and `TestBatchInWhichAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch`.

**Cost, which is open.** It falls on a producer that has written through a released gateway, at the start of a later epoch. In a lane where its last ten batches cannot be read, or where it has fewer and the lane's start cannot be, its records are refused until they are dated after its newest one. `TestBackdatedRecordOfAReleasedGatewaysProducerIsStoredInANewLaneAndEpochThoughTheGatewayMayNotRead` is marked for that. A released gateway also knows four of this build's sessions, and not five.

## A released gateway beside this build

This stays open, and no change to this build can close it. A released gateway lists the names once, and later opens one of its own and sends with [no further look](two-gateways.md). Take two histories in which a client sends this build a batch. In one it had first sent the batch to a released gateway that is paused, and in the other it had not. The paused gateway has told the cluster nothing, so this build sees the same in both, and must store the batch unless it is to store none. The other then wakes and stores it too. This build cannot fence a session that is yet to be opened, and the brokers cannot refuse it, since until the vote they must execute as the release did. The race ends once all of a member's gateways are upgraded. `TestBatchThatAReleasedGatewayHeldUpIsStoredOnce` is marked for it, and plays the released gateway's part with the Go client.

## Refusals that are open

The batches of `false_refusals_test.go` (deleted in eb47632d) are sound, and each is the same request as one that must be refused. They are a retry or a back-dated record whose forerunners are out of reach, a new epoch's first records at a gateway that may not read, another producer's equal of an abandoned record, and KafkaJS's next record under a failed send's sequence.

**Found by** a model that tried to break an earlier fix. The model that was fixing them found the fourth by reading, and the fifth with a model client.
