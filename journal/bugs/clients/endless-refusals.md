# The gateway refused a Kafka producer's new payments for ever

**How it showed.** A librdkafka producer sent equal payments that all had one timestamp. One expired while the gateway was down. After the restart all of its next 12 were refused with `UNKNOWN_SERVER_ERROR`. Before [the look in the lane](../kafka/renumbered-records.md) all 12 were stored. Written batches showed three more faults:

- A payment was refused although its header differed from the stored one's.
- A gateway that may not read refused every record that was dated no later than the last stored one.
- A record was stored twice if its producer had sent over a thousand records of an older date behind it.

**The cause.** The look took any equal event of the producer for a possible copy, however long ago that was acknowledged, and compared no headers. Each refusal makes the client start another epoch, in which the look gave the same answer. It ended by dates, which a program may choose.

**The fix.**

- Headers are compared.
- The look covers the producer's last ten batches of an epoch, whatever their dates. That is twice a client's window, so it has had the answers to all before them. A batch is stored in one block, so the blocks' times count them. A gateway that may not read goes by the batches that it has sent on itself.
- A later epoch on the same connection shows that the client has dropped a refused batch. Its records then no longer count among those that may come again, so the refusals end. The same librdkafka producer had 3 payments refused, as many as it had stored, and the other 9 were stored.

**What is left.** A new payment that equals one of those last batches' records in key, value, headers and millisecond is still refused with its batch, since the gateway gets the same bytes as for a copy. `TestEqualOfAnAcknowledgedRecordIsStoredInANewEpochOnAnotherConnection` is marked for that. A gateway that may not read, and has restarted, may refuse as many records as the producer has stored in the lane, unless they are dated later. The marked test `TestGatewayThatMayNotReadRefusesOnlyWhatMayBeUnansweredAfterARestart` shows that. No gateway can do better with the released cursor, which is full: one batch of 15 records leaves the same cursor as 15 batches of one, and all 15 may come again. [A later check](../kafka/limits-of-the-look.md) found other limits.

**An option that lost, on paper.** The look could ask that the whole batch follows the stored events, and not only its first record. But a client leaves out a refused batch from what it repeats, so that would store copies.

**Tests.** Those of `appender/renumbered_test.go` (deleted in eb47632d), each of which failed without its fix. `TestEqualPaymentsOfOneDateAreNeverRefusedWithinAnEpoch` held before too. The run with librdkafka was made by hand.

**Cost.** The look reads back to the producer's eleventh batch from the end, where it often stopped at the last. Speed was not measured.

**Found by** a model that tried to break an earlier fix.
