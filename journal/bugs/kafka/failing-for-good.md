# After one lost answer, all of KafkaJS's later sends failed

**Closed.** Keyless records are now refused on several lanes, and on one lane they become rivals as keyed ones do. [The decision](../../decisions/kafka-refusals.md) names the tests that replaced those below. The rest of this file is from before that.

An independent tester of the gateway (a model) found it. An earlier fix had made it common.

**How it showed.** A program gave no timestamps, and one answer was lost. [The retry was refused](dated-retry.md), and so was every later send to that partition.

**The cause.** KafkaJS gives a failed send's sequences to the next. The gateway could not store that one, since the first may belong to a concurrent send, whose retry then comes under any later sequence and looks new.

**The fix.** Under the sixth rules, runs that share a sequence are *rivals*. An entry keeps them beyond its last five, and execution turns back any run with a rival's contents. So the next send is stored, and only what may be a repeat is refused.

- A request from a connection that its client has left must not land behind later records. So a run becomes a rival only if it came after its connection was told of a failure at that very run.
- KafkaJS deals keyless records anew at each try, so other records under the same sequence may be the same send. A keyless run gets a rival only once its own retry has been refused.
- KafkaJS fails a whole request if one part fails, so the other parts are then not stored either.
- An earlier release's notes show no contents, so only ids that were given out under the sixth rules have rivals.

**A bug in that fix.** A new partition's first run was turned back for its rival sibling's sake, which the gateway took for a change in its forebears. So each such send was half stored and failed, as a tester (a model) showed. It now goes once more. A request that a split puts off was half stored likewise, and is now put off whole. `TestARivalAndANewPartitionsFirstBatchAreStoredTogether` and `TestASendThatIsPutOffAtASplitIsPutOffWhole` failed before.

**Options that lost, on paper.** Remembering the doubtful run in the gateway doubles it after a kill. A new writer for each incident needs no new rule, but the chain breaks when its first link is forgotten.

**Tests.** Those of `rivals_test.go`, of which `TestOnlyTheSendWhoseAnswerWasLostFails` is the finder's case, and `TestGatewaysKeepEveryPromiseToProducersThatMayHaveRivals`. The finder's script still reports the one send whose answer was lost.

**Cost.** That producer can never again send a batch that equals either rival. After eight incidents in one partition it must be replaced. Such an entry counts for up to five pairs. Brokers can see that two keyless batches of one KafkaJS producer are equal, as they could of keyed ones.

**What is open.** If a keyless send is stored and fails with no retry reaching a gateway, later sends to its partition still fail. `TestPaymentThatFollowsAFailedOneUnderItsSequenceIsStored` is marked.
