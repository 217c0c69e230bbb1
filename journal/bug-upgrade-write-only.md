# The upgrade of a gateway that may not read failed its producers' records

**How it showed.** The third release's gateway got SIGTERM under 100 records a second from each producer, and this build's took its place. franz-go failed 432 records, of which 386 were stored, librdkafka 669 and sarama 5.

**Cause.** That release [leaves its last batches unanswered](bug-gateway-stop.md) at a stop, and this build [refuses a retry that it cannot compare](bug-reused-sequences.md).

**Fix.** If a released gateway has signed the cursor, a retry that cannot be read gets negative offsets, as it did from that gateway. Its sequences must be stored, it must be dated no later than the cursor's newest record, and its client must be librdkafka, franz-go, Java's or a sarama that keeps its dates. Those give no sequence to two records, which would break Kafka's protocol. KafkaJS does, so it and every unknown client are still refused.

**Test.** `TestRetryOfWhatAReleasedGatewayStoredIsAcknowledgedThoughItCannotBeRead`.

**Cost.** Such a batch has no true offsets. A client that gave one of those names and reused a sequence in the epoch that it had at the upgrade could lose a record, as at that release. Other clients' batches that are on their way at the upgrade still fail.

**Found by** a tester, a model that did not write the code, on real processes.
