# The gateway acknowledged a KafkaJS record that it never stored

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. The cluster keeps a digest of each of the last five batches, so any gateway refuses other records under their sequences.

**How it showed.** One send had a good record for one lane and an oversized one for another. The gateway stored the first, and KafkaJS failed the whole send. The next payment of that lane was then acknowledged, and was not in the log. The same happened after an outage that outlasted the client's retries.

**The cause.** After a failure KafkaJS gives the send's sequences to its next records. The gateway took those for a retry in two cases. It compared only keys and values, so it missed a payment whose id was in a header. And where it could not read the lane, it went by the sequences unless the batch had a later date.

**The fix.** A batch is acknowledged as a retry only if it has been compared, in memory or in the lane. The comparison covers headers, tells a missing field from an empty one, and no longer lets fields change places. It also covers [timestamps](dated-retry.md). A batch that cannot be compared gets `UNKNOWN_SERVER_ERROR`, so an unreadable retry no longer gets negative offsets.

**Options that lost, on paper.** A cursor has no room for the hashes of five batches in each of 57 lanes. Trusting the sequences of some clients by their names would rest on what their next versions do after an error. It is done only [for what a released gateway stored](upgrade-write-only.md).

**Tests.** Those of `appender/reused_sequence_test.go` (deleted in eb47632d). With KafkaJS on real processes, the oversized send and a killed gateway each lost nothing, on readable and unreadable topics. Five tests had wanted an unreadable retry acknowledged. They now want it refused, and the three that kill the gateway want every acknowledged offset true.

**Cost.** When a gateway that may not read is killed, the batches that it had stored and not answered fail, and clients fail others with them. Through three kills, franz-go failed 4,343 and 4,831 records in two runs, librdkafka 60 and 70, and sarama 133 in one run, where none had failed. Nothing was stored twice. A KafkaJS producer that has reused a stored sequence is refused in that lane until it is replaced.

**Found by** a tester, a model that did not write the code, on real processes.
