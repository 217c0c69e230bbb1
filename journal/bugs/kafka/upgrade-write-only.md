# The upgrade of a gateway that may not read failed its producers' records

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. No gateway reads a lane for its producers. An upgrade needs the old gateway's orderly stop.

**How it showed.** The third release's gateway got SIGTERM under 100 records a second from each producer, and this build's took its place. franz-go failed 432 records, of which 386 were stored, librdkafka 669 and sarama 5.

**Cause.** That release [leaves its last batches unanswered](gateway-stop.md) at a stop, and this build [refuses a retry that it cannot compare](reused-sequences.md).

**An attempt that was undone.** If a released gateway had signed the cursor, a known client's retry was acknowledged by its sequences and date alone, as that gateway did. No record then failed at the upgrade. But a tester showed that franz-go gives a cancelled record's sequence to the next one, so a new payment with the same date was acknowledged and lost. `TestNewRecordUnderASequenceThatAReleasedGatewayStoredIsNotAcknowledgedUnread` guards against that.

**Why no fix is safe.** The retry and that new payment differ only from a stored record, which this gateway may not read and the release noted nothing of. So the changelog's step is to stop such a topic's producers before its gateway is upgraded.

**Test.** `TestRetryOfWhatAReleasedGatewayStoredIsAcknowledgedThoughItCannotBeRead` is marked.

**Found by** a tester, a model that did not write the code, on real processes.
