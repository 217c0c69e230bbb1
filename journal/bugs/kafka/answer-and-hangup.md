# A Kafka record was stored twice when its client hung up as the answer was written

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. The gateway no longer needs to know whether an answer arrived.

**How it showed.** `tallylab audit --with kcat --from 7 --rate 400 --duration 3s` found one of an idempotent librdkafka producer's records at two offsets, with no restart of the gateway near it. It was sent a second after an outage of 15 s. Half a second later librdkafka hung up on three requests, because older records had expired, and sent it again in a new epoch.

**The cause.** The gateway forgot a batch's hashes once it had written the answer. At the end of a long outage answers and hang-ups come together, so the client may never read it. That this happened in the audit's run is from reading, and the test shows that it stores a copy.

**The fix.** [The look in the lane](renumbered-records.md) already covers it, since the new epoch comes on another connection. The batch is refused with `UNKNOWN_SERVER_ERROR`, and nothing is stored again.

**An option that lost, on paper.** The gateway could keep an answered batch's hashes for a second, and answer a match with its offset. That would lose the second of two equal payments of one millisecond, if the client had read the answer.

**Tests.** `TestRecordIsStoredOnceIfItsClientHangsUpAsTheAnswerIsWritten` fails at f21372e, which is from before the look, and passes since. The audit above then held in 5 runs of 5, two of them with all of [the later changes to the look](../clients/endless-refusals.md). It is a race, so those runs show less than the test.

**Cost.** The program is told that the batch failed, although its first records are stored, and any new records in that batch fail with them.

**Found by** the audit, run by a model that did not write the code.
