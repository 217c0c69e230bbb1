# A refused consumer went on reading, beside its lanes' new owner

An independent tester (a model) found it.

**How it showed.** A cooperative librdkafka consumer's pattern came to match a new topic. It got one error and kept its partitions. 485 of 1,000 payments then went to two consumers, and 23 of 50 were delivered during a pause by vote.

**The cause.** The gateway ended the consumer and refused its joins, and librdkafka drops its partitions at none of those answers. Its fetches were then a reader's, which a group's bounds hold for only 20 s.

**The fix.** A refused join that lists partitions marks its caller in those topics, and so does a subscription that stops fitting (`refused.go`). Such a caller is served only the lanes that its consumers hold. The mark ends when a join is let in, or lists no partition on the connection that was refused, or after a minute with no refusal and no fetch. A restarted gateway marks it again at its next join. In the same trial no payment now came twice, and none in the pause.

**A hole in that fix.** Another tester (a model) restarted the gateway. The refused consumer's fetch came before its join, and it got 8,560 records, nearly all of which the new owner had committed. For `handoff_deadline` and 10 s after a start, a client id that has consumed the topic now gets no committed event outside its consumers' lanes. It can still get uncommitted ones until that join, as any consumer can that has yet to hear of a restart. `TestARefusedConsumerGetsNoCommittedEventBetweenARestartAndItsNextJoin` failed before.

That tester also restarted one of two refused replicas with one client id. Its joins listed no partition and ended the other's mark, which then got 2,166 records. Such a join now ends only its own connection's mark. A replica that is let in still ends it until the other's next join.

**The option that lost.** The tester's patch answered `ILLEGAL_GENERATION`, at which two versions of librdkafka let go. It rests on one client's habit, and the fence alone was enough.

**Tests.** `TestARefusedConsumerThatKeepsItsPartitionsGetsNothingForAsLongAsItFetches` and `TestARefusedKIP848ConsumerGetsNothingUntilItHasLetGo` failed before.

**Cost.** A reader with a refused consumer's client id waits too, unless it has looked its start up. The log tells it to take an id of its own. Just after a start, a reader with any consumer's id waits while it is behind the group.
