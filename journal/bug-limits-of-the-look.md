# Where the gateway's look for a new epoch's copies fell short

[The look in the lane](bug-endless-refusals.md) took a record for new in several cases where it had not ruled out a copy. The tests give written batches to the appender, and are in `renumbered_limits_test.go` and `failed_send_test.go` of `internal/tool/kafka/appender`. A client that came back from another gateway has [its own file](bug-two-gateways.md).

| How it showed | The cause | The fix |
|---|---|---|
| A record that was trimmed or over a million events back was stored again, if later ones had older dates | The look guessed from rising dates what it could not read | The guess is gone. If it cannot read the client's window, it refuses |
| The first of eleven unanswered batches was stored again | The gateway remembered ten and looked for ten | The look reads on past the window while the dates allow an equal, for up to 65,536 events, unless this process has seen the client keep to its window. A client that is seen to pass its window is always looked for, and has no window at a gateway that may not read |
| A batch just before a 16,777,216th record was stored again | The cursor's 24 bits were taken for the number of events | The cursor marks the lanes that have wrapped, in the place of its fifth session. Released gateways can still read it |
| A record was stored again after five later sessions had written to other lanes | The cursor no longer listed its session | An equal from any older session is refused |
| A record was stored again when the send that passed over it was fenced | The gateway struck it off as soon as that was sent | After any failed send it goes by the lane, as after a restart |
| A client that kept its epoch was refused for ever by a gateway that may not read | Only a later epoch showed that a refused batch was dropped | Another record in its place shows that too |

**Cost.** More batches get `UNKNOWN_SERVER_ERROR` at the start of an epoch: those that are dated no later than the producer's newest stored record while its window is out of reach, and, after a restart, the equal of a record from just behind the window. Speed was not measured.

## What is left

Three ways to a copy stay open. Each has a marked test in `open_copies_test.go`.

**A client that leaves over ten answers unread.** Kafka allows an idempotent producer five in a partition. One that breaks that rule can get a copy if the gateway had written each answer in time, or if after a restart the record is beyond the further look or has an equal within the window. The test is `TestOverTenBatchesWhoseAnswersWereWrittenButNotReadAreNotStoredAgainInANewEpoch`. The gateway cannot stop reading at ten, since it has answered them, and only the client knows whether it read the answers. A client that keeps the rule and makes an equal payment sends the very same requests, so one of the two must suffer. Refusing both was tried, and broke `TestEqualOfARecordThatTheClientMustHaveHeardOfIsStoredInANewEpoch`. With no window at all, a gateway that may not read would refuse as many records as the client ever stored, which was [a bug of its own](bug-endless-refusals.md).

**A count that wrapped at a released gateway.** Its cursor after 16,777,217 records is that of a producer with one, so the look ended too soon. It now reads on past the count while the dates allow an equal, for up to 65,536 events, as `TestBatchInWhichAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch` shows. A copy is still stored if the record is farther back or cannot be read, or if the count is just 0. The marked test is `TestBatchAtWhoseEndAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch`. The cursor is then that of a producer with few records in the lane or none, and a gateway that may not read has nothing else. To refuse the one, it would have to refuse the other in every lane of the stripe, with no count to end the refusals.

**A released gateway beside this build.** It lists the names once, and later opens one and sends with [no further look](bug-two-gateways.md). This build cannot fence a session that is yet to be opened, and refusing would not help, since it cannot know that the other has the batch. `TestBatchThatAReleasedGatewayHeldUpIsStoredOnce` plays the released gateway's part with the Go client. The race ends once all of a member's gateways are upgraded.

**Found by** a model that tried to break an earlier fix. The model that was fixing them found the fourth by reading, and the fifth with a model client.
