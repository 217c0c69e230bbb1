# At a split, producers that are not idempotent reordered a key's records

**Closed.** The gateway no longer moves a record that has no sequence, unless its client set `acks=0`. [The decision](../../decisions/kafka-refusals.md) says why, and what that costs.

| Deleted test | Successor |
|---|---|
| `TestUnnumberedBatchesOnTwoConnectionsKeepTheirOrderAcrossASplit` and `TestUnnumberedBatchesThroughTwoGatewaysKeepTheirOrderAcrossASplit` | `TestAnUnnumberedBatchByTheOldCountIsRefusedOnANewConnectionAndGoesOnByTheNew`. For a while no test had the late batch come on a connection that had had no refusal |
| `TestUnnumberedBatchesThroughTwoGatewaysAtOnceKeepTheirOrderAcrossASplit`, which was marked | `TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne`, in its case of two gateways |
| `TestAProducerThatHasYetToLearnOfASplitGoesOnBesideOneOfItsClientIDThatHas`, and the marked `TestAProducerThatHasYetToLearnOfASplitIsNotRefusedForANamesake` | They wanted records moved, which is now refused whoever else has sent. The first successor above has such a producer beside its namesake. Its keys that stay are stored at once, and the others once it goes by the new count |

**Its tests under load.** The tests of sarama and kafka-go store doubles under the race detector on a third of a core. Appends then outlast the clients' timeouts of 10 s, and they retry after `REQUEST_TIMED_OUT`, which can double a record that has no sequence, as in Kafka. With default timeouts, four runs of six had 2 to 177 doubles, and just those four logged that error. With timeouts of ten minutes, all six passed. No run lost an acknowledged record, or had records' first copies out of their key's order.

The rest of this file is from before that change.

An independent reviewer of the journal (a model) found it.

**How it showed.** A key's later record went straight to its new lane, and the earlier one was then moved in behind it.

**The cause.** Only execution refused an overtaken batch, and it knows only numbered ones.

**The fix.** Each connection refuses such a batch by itself. `TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne` failed before.

**An option that lost, on paper.** Producers cannot be shown the old count by default, since a reader's request for metadata is the same, and it would miss lanes.

**Cost.** Such a producer with a backlog has sends fail as it learns of a split.

**Across connections.** Batches on two connections may be two producers', of which one has yet to learn of the split. So the gateway refuses one only if it has a key that the same host and client id has sent to the new lane. It may be a stored batch's retry, so the error is `UNKNOWN_SERVER_ERROR`. `TestUnnumberedBatchesOnTwoConnectionsKeepTheirOrderAcrossASplit` failed before.

**A bug in that fix.** It kept 512 bits for a lane's keys, so a second librdkafka producer on the host was refused though it shared none, as a tester (a model) showed. The gateway now keeps the last 65,536 keys' hashes. It also spares a connection that was open before, if its client is of a kind that uses only one. `TestAProducerThatHasYetToLearnOfASplitGoesOnBesideOneOfItsClientIDThatHas` checks both. Two kafka-go writers on one host that share keys can still have a batch refused.

**Three more bugs in it.** It spared a batch that was dated after the first in the new lane, but kafka-go dates a record as it leaves the queue. An independent tester of clients (a model) so had up to 9,398 of 101,000 records reordered with no fault, and a few of sarama's after a broken connection. Timestamps no longer count. The same tester saw that the 65,537th key made the gateway forget the first, so for five minutes after that it now takes any key of that lane for sent. `TestAnOvertakenBatchIsRefusedWhateverItsDateAndHoweverManyKeysCameBetween` failed before, and both scripts pass. In the first, the writer's whole backlog of about 90,000 records is now refused. Lastly, a batch could be overtaken between its admission and its sending, which are now one step. That was found by reading, and has no test.

**Across gateways.** Under the sixth rules, a gateway leaves a trace in the cluster before it stores a sender's first batch in a new lane. Any other gateway then refuses that sender's batches for the old count, unless their client has kept one connection to it since before the split. `TestUnnumberedBatchesThroughTwoGatewaysKeepTheirOrderAcrossASplit` failed before.

**Their cost.** Producers with one address and client id could have sound sends refused until they learn of a split. With no fault, a tester (a model) had two kafka-go writers refused 441 of 4,171 records on two gateways, and 198 of 4,037 on one. On one gateway, their requests are those of one writer with a backlog. The fixes stayed, since a refusal is told and a reordering is not. Going by the client's process lost on paper, since a proxy that forks would bring the reordering back. `TestAProducerThatHasYetToLearnOfASplitIsNotRefusedForANamesake` was marked.

**What they left open.** A connection asked for that trace once, so a client that used two gateways at the same time could still be reordered. `TestUnnumberedBatchesThroughTwoGatewaysAtOnceKeepTheirOrderAcrossASplit` was marked. With `acks=0` a refusal would be a silent loss.
