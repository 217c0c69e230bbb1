# A Kafka consumer committed a record that it had only without an epoch

**How it showed.** A consumer that fences skips a record with no epoch. kafka-go after a restart of the gateway, and sarama after a reset connection, then committed that record, so nobody settled it. The Java example did the same.

**The cause.** A commit was checked against what had been served under the lane's epoch. A record can be served both ways: the client fetches it again with the epoch, or that answer is lost, while its program holds the copy with none.

**The fix.** The gateway remembers what it has sent each connection with no epoch. A commit that may pass such a record is refused, and the epoch ends in every lane of that consumer that has some. One is let through if the client has since gone back to the committed offset and commits beyond all such records, which is the usual case for automatic commits under load.

Two things keep other programs with the same client id from costing epochs. A connection does not count once it is sure to be another's. Nor does what was read before the consumer joined, unless a member with that client id left or was unknown about then, so `kcat -C` followed by `kcat -G` repeats nothing. A consumer's own fetching connection now gets nothing for a lane that it has just let go of.

The Java example commits only what it has settled.

**Options that lost, on paper.** Ending the epoch at the first fetch does not help, since kafka-go's program can commit after any number of rebalances. Refusing such commits for good would keep an idle lane's last event from ever being committed.

**Tests.** `TestRecordThatCameWithNoEpochCannotBeCommitted`, `TestKafkaGoCannotCommitARecordThatARestartedGatewayGaveItWithNoEpoch`, `TestSaramaThatFencesLosesNoPaymentToAResetConnection` and those of `unfenced_test.go`.

**Cost.** After a restart, a consumer that read before it heard of it may have one commit refused, one more rebalance, and those events repeated. Not measured.

## A commit that is tried again

**How it showed.** The refusal comes once, and its memory dies with the gateway. A kafka-go program that skipped a record after a restart, and tried its commit until that succeeded, lost the payment.

**The cause.** The gateway served a consumer that had yet to hear of the restart as it would any reader. No later check can mend that, as the argument below shows.

**The fix.** It does not serve that record. A connection that reads outside groups is on probation for its first 6 s of fetching, which is two heartbeats. Meanwhile it gets only events that every group of the member has committed, or those of lanes that no group has ever granted. The gateway asks the cluster for that, so a restart loses nothing. The time starts again after the connection has held a lane. It is [extended to at most 12 s](bug-reader-starved.md) when a member with the same client id leaves or turns out to be unknown. A reader that dials anew for each fetch carries its time over. The refusal stays, for whatever gets past.

**An attempt that failed.** At first the fetch that was waiting got the events as the 6 s ended. kafka-go had heard by then, but still handed that answer to its program. So only a fetch that begins afterwards is served.

**Tests.** `TestKafkaGoThatRetriesItsCommitsLosesNoPaymentToARestart`, `TestConsumerThatHasNotHeardOfARestartGetsOnlyWhatIsCommitted` and `TestReadersGetWhatAStoppedGroupHasNotCommitted`.

**Cost.** On a topic that the member's groups consume, a plain reader's connection sees uncommitted events only after 6 s and the end of the fetch that is then waiting. Meanwhile the gateway describes those groups up to twice a second, and once more for each new connection.

## What no fix can change

A client that fetches for 6 s and gets no heartbeat through is still served with no epoch, and its commit is then refused only once. Its requests until then are those of a plain reader, which must be served in the end, so any finite wait has such a client. Once it has fetched the record again with its epoch, its commit is that of a program that has settled the record, which must succeed or an idle lane's last event could never be committed. The two programs send the same bytes, so no memory, on disk or not, tells them apart. `TestRecordThatCameWithNoEpochCannotBeCommittedAtASecondTry` and `TestRecordThatCameWithNoEpochCannotBeCommittedAfterAnotherRestart` show that, and stay marked.

Nor can the gateway keep an epoch from a program with the owner's client id and host that asks first, for just the owner's lanes, from the committed offset. Those are the owner's own bytes. To tell them apart, the owner's fetch would have to repeat something that only the owner was told. Answers to a member carry only its lanes, its offsets and their leader epochs. Any program may ask for the first two, and kafka-go and KafkaJS do not repeat the third. `TestProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch` stays marked.

The Java example could not be compiled, for want of Kafka's jar. `javac` finds no error of syntax in it.

**Found by** the models that reviewed the third release.
