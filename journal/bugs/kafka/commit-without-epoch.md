# A Kafka consumer committed a record that it had only without an epoch

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md), with no epoch header. The code and tests that are named below are gone.

**How it showed.** A consumer that fences skips a record with no epoch. kafka-go after a restart of the gateway, and sarama after a reset connection, then committed that record, so nobody settled it. The Java example did the same.

**The cause.** A commit was checked against what had been served under the lane's epoch. A record can be served both ways: the client fetches it again with the epoch, or that answer is lost, while its program holds the copy with none.

**The fix.** The gateway remembers what it has sent each connection with no epoch. A commit that may pass such a record is refused, and the epoch ends in every lane of that consumer that has some. One is let through if the client has since gone back to the committed offset and commits beyond all such records, which is the usual case for automatic commits under load.

Two things keep other programs with the same client id from costing epochs. A connection does not count once it is sure to be another's. Nor does what was read before the consumer joined, unless a member with that client id left or was unknown about then, so `kcat -C` followed by `kcat -G` repeats nothing. A consumer's own fetching connection now gets nothing for a lane that it has just let go of.

The Java example commits only what it has settled.

**Options that lost, on paper.** Ending the epoch at the first fetch does not help, since kafka-go's program can commit after any number of rebalances. Refusing all such commits for good would keep a consumer from committing an idle lane that a reader with its client id had read.

**Tests.** `TestRecordThatCameWithNoEpochCannotBeCommitted`, `TestKafkaGoCannotCommitARecordThatARestartedGatewayGaveItWithNoEpoch`, `TestSaramaThatFencesLosesNoPaymentToAResetConnection` and those of `unfenced_test.go` (deleted in 4db96d81).

**Cost.** After a restart, a consumer that read before it heard of it may have one commit refused, one more rebalance, and those events repeated. Not measured.

## A commit that is tried again

**How it showed.** The refusal comes once, and its memory dies with the gateway. A kafka-go program that skipped a record after a restart, and tried its commit until that succeeded, lost the payment.

**The cause.** The gateway served a consumer that had yet to hear of the restart as it would any reader. No later check can mend that, as the argument below shows.

**The fix.** It does not serve that record. A connection that reads outside groups is on probation for its first 6 s of fetching, which is two heartbeats. Meanwhile it gets only events that every group of the member has committed, or those of lanes that no group has ever granted. The gateway asks the cluster for that, so a restart loses nothing. The time starts again after the connection has held a lane. It is [extended to at most 12 s](../clients/reader-starved.md) when a member with the same client id leaves or turns out to be unknown. A reader that dials anew for each fetch carries its time over. The refusal stays, for whatever gets past.

**An attempt that failed.** At first the fetch that was waiting got the events as the 6 s ended. kafka-go had heard by then, but still handed that answer to its program. So only a fetch that begins afterwards is served.

**Tests.** `TestKafkaGoThatRetriesItsCommitsLosesNoPaymentToARestart`, `TestConsumerThatHasNotHeardOfARestartGetsOnlyWhatIsCommitted` and `TestReadersGetWhatAStoppedGroupHasNotCommitted`.

**Cost.** On a topic that the member's groups consume, a plain reader's connection sees uncommitted events only after 6 s and the end of the fetch that is then waiting. Meanwhile the gateway describes those groups up to twice a second, and once more for each new connection.

## A consumer that sends no heartbeat for 6 s

**How it showed.** A consumer with a long heartbeat interval, or whose heartbeats did not get through, outlasted the probation. It was served with no epoch, and could skip the record and commit it.

**The cause.** The probation took the passing of time for proof that a connection is no consumer's.

**The fix.** It now waits for the proof. The gateway syncs a file that lists each consumer before it answers the join. A consumer stays listed until it says that it leaves, or another with its client id and host joins its group in its place. A probation ends only once every listed consumer with that client id and host has sent a heartbeat, or got its assignment, since the probation began. One that is no member any more cannot, so the connection gets only committed events. When one event has been kept from it for long, it gets an error, and the log names the cause.

**An option that lost, on paper.** Serving the connection after the session timeout would spare readers, but Java's client need not drop its lanes then.

**Tests.** Those of `unheard_consumer_test.go` and `consumer/roll_test.go` (both deleted in 4db96d81). Four older tests had a reader served beside a consumer with its client id that never sent a heartbeat, which is this bug. That consumer now sends one.

**Cost.** A join and a leave each cost a sync. A consumer that ends without leaving can hold back readers with its client id and host, [until another like it joins](static-member.md).

## A consumer that the gateway has no note of

**How it showed.** In tests only. A consumer came from another gateway or an earlier release, or a new one with its client id and host had been taken for its successor. It fetched for 6 s with no heartbeat, and was served with no epoch. Its commit of that record succeeded at the second try, or at the first after another restart.

**The cause.** Once the client has fetched the record again, its commit is also that of a program that has settled it, so the gateway refused only once.

**The fix.** A member id that is not on the list shows that such a consumer exists. Before it answers, the gateway syncs a file with all that it has sent that client id and host with no epoch, and puts their connections on probation again. It then refuses for good every commit of theirs that ends among those records. One that goes beyond them is safe, since the program has then been through them again. The same holds for records that went with no epoch over a connection that has since carried the consumer's own requests.

[Three ways by which a listed consumer could be taken for a reader](static-member.md#attempts-that-failed) were also removed.

**Tests.** Those of `whose_epoch_test.go` and `unfenced_test.go` (both deleted in 4db96d81).

**Cost.** On an idle lane, such a consumer cannot commit those records until another event comes, or it has another client id, or another worker gets the lane. A program that retries one commit for ever needs one of the last two. This also befalls a consumer that skipped nothing, if a reader with its client id and host got the records. A tester, a model that did not write the code, showed on real processes that one `kcat -C` so kept a group from committing a backlog of 1,200. That is open: librdkafka fetches over a connection that carries no member id, so the reader's requests are also those of the consumer, and to bar less would lose what that one skipped. `TestReaderWithItsClientIDDoesNotKeepAConsumerFromCommitting` is marked, and the examples now set a client id.

## What no fix can change

Such a consumer may never show its old member id to the process that served it: its client forgets the id, or the gateway restarts first. Its requests are then those of a plain reader followed by a new consumer, as `kcat -C` and then `kcat -G` send them. A gateway that refused either could not serve both with their defaults. `TestRecordThatCameWithNoEpochCannotBeCommittedByAConsumerThatForgotItsMemberID` shows that, and is marked.

Nor can the gateway keep an epoch from a program with the owner's client id and host that asks first, for just the owner's lanes, from the committed offset. Those are the owner's own bytes. To tell them apart, the owner's fetch would have to repeat something that only the owner was told. Answers to a member carry only its lanes, its offsets and their leader epochs. Any program may ask for the first two, and kafka-go and KafkaJS do not repeat the third. `TestProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch` stays marked.

Two more ways lost on paper. The gateway could take the lane back once, and trust only a connection that then stops asking. But kafka-go dials anew after each rebalance, so its connection would never be trusted. Or it could tell local programs apart by the process that owns the socket. But a proxy that forks for each connection would then make a consumer's own fetches look like a stranger's, which are served with no epoch, so a rare shared epoch would be traded for lost records. With TLS, a certificate for each program already tells them apart.

The Java example could not be compiled, for want of Kafka's jar. `javac` finds no error of syntax in it.

**Found by** the models that reviewed the third release.
