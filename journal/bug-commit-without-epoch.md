# A Kafka consumer committed a record that it had only without an epoch

**How it showed.** A consumer that fences skips a record with no epoch. kafka-go after a restart of the gateway, and sarama after a reset connection, then committed that record, so nobody settled it. The Java example did the same.

**The cause.** A commit was checked against what had been served under the lane's epoch. A record can be served both ways: the client fetches it again with the epoch, or that answer is lost, while its program holds the copy with none.

**The fix.** The gateway remembers what it has sent each connection with no epoch. A commit that may pass such a record is refused, and the epoch ends in every lane of that consumer that has some. One is let through if the client has since gone back to the committed offset and commits beyond all such records, which is the usual case for automatic commits under load.

Two things keep other programs with the same client id from costing epochs. A connection does not count once it is sure to be another's. Nor does what was read before the consumer joined, unless a member with that client id left or was unknown about then, so `kcat -C` followed by `kcat -G` repeats nothing. A consumer's own fetching connection now gets nothing for a lane that it has just let go of.

The Java example commits only what it has settled.

**Options that lost, on paper.** Ending the epoch at the first fetch does not help, since kafka-go's program can commit after any number of rebalances. Refusing such commits for good would keep an idle lane's last event from ever being committed.

**What is left.** The refusal comes once, and the memory dies with the gateway. A program that commits the skipped record again in a later epoch, or after another restart, succeeds. Its request is then the same as that of a program that has settled it.

**Tests.** `TestRecordThatCameWithNoEpochCannotBeCommitted`, `TestKafkaGoCannotCommitARecordThatARestartedGatewayGaveItWithNoEpoch`, `TestSaramaThatFencesLosesNoPaymentToAResetConnection` and those of `unfenced_test.go`.

**Cost.** After a restart, a consumer that read before it heard of it may have one commit refused, one more rebalance, and those events repeated. Not measured.

**A second try at breaking it.** Both gaps were reproduced, and stay open as the marked tests `TestRecordThatCameWithNoEpochCannotBeCommittedAtASecondTry` and `TestRecordThatCameWithNoEpochCannotBeCommittedAfterAnotherRestart`. Since its last rebalance the client has fetched the record with its epoch, and then commits it. Those are the very requests of a program that has settled it, which `TestCommitThatMayBeOfARecordWithNoEpochCostsOneEpoch` needs to succeed. So no memory, on disk or not, can tell the two apart. Never serving a record with no epoch would end all reading outside groups, since a fetch names no group. The Java example could not be compiled, for want of Kafka's jar. `javac` finds no error of syntax in it.

**Found by** the models that reviewed the third release.
