# At a split, producers that are not idempotent reordered a key's records

This is row K7 of the list of known faults. An independent reviewer of the journal (a model) found it.

**How it showed.** A key's later record went straight to its new lane, and the earlier one was then moved in behind it.

**The cause.** Only execution refused an overtaken batch, and it knows only numbered ones.

**The fix.** Each connection refuses such a batch by itself. `TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne` failed before.

**An option that lost, on paper.** Producers cannot be shown the old count by default, since a reader's request for metadata is the same, and it would miss lanes.

**Cost.** Such a producer with a backlog has sends fail as it learns of a split.

**Across connections.** Batches on two connections may be two producers', of which one has yet to learn of the split. So the gateway refuses one only if it has a key that the same host and client id has sent to the new lane, and is dated no later than the first batch there. It may be a stored batch's retry, so the error is `UNKNOWN_SERVER_ERROR`. `TestUnnumberedBatchesOnTwoConnectionsKeepTheirOrderAcrossASplit` failed before.

**A bug in that fix.** It kept 512 bits for a lane's keys, so a second librdkafka producer on the host was refused though it shared none, as a tester (a model) showed. The gateway now keeps the last 65,536 keys' hashes. It also spares a connection that was open before, if its client is of a kind that uses only one. `TestAProducerThatHasYetToLearnOfASplitGoesOnBesideOneOfItsClientIDThatHas` checks both. Two kafka-go writers on one host that share keys can still have a batch refused.

**What is open.** Another gateway, or one that has restarted, knows nothing of the later batch. `TestUnnumberedBatchesThroughTwoGatewaysKeepTheirOrderAcrossASplit` is marked. A program's own timestamps may also fall, and with `acks=0` a refusal would be a silent loss.
