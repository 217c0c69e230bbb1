# Telling which Kafka consumer sent a fetch

A commit must not pass what the owner was served, and a record must carry its owner's epoch. But a fetch names no group and no member, and comes on another
connection than the heartbeats.

| Option | Verdict, on paper |
|---|---|
| Count whatever the gateway served to anyone | A tool that reads the topic would let a consumer commit events that it never fetched, and a frozen consumer would get its successor's epoch |
| Advertise a port of its own to each client | Exact, but the ports vanish at a restart, and no firewall rule can name them |
| Hide a token in the leader epoch | It comes from Metadata, which names no member either, and KafkaJS does not send it back |
| **Client id, host and certificate** | Chosen. Exact if each consumer has its own id |

Default ids are shared ("rdkafka", "kgo"), so the ambiguous case had to be correct too, if weaker. A fetch counts for every grant that it could be from, and
carries a header for each, which is why the header's name includes the group. Bytes come from whichever worker has them at hand, or else from a plain reader;
a worker whose consumer was served from elsewhere catches up when the commit comes, since it needs its own vouchers.

Seeking forward was the hard choice. Kafka allows it, and then commits past the gap. Here that would skip events with no trace, so the fetch is served without an
epoch and the commit is refused.

A worker's events are kept only from its latest fetch on. Keeping all that is uncommitted would be 500 MB at 100,000 events/s and Kafka's commit period of 5 s.
An eager consumer that goes back after a rebalance is served by the reader until it has caught up.

Sync commits, as KafkaJS makes after each partition's batch, would each have waited for the worker's 200 ms timer. `HeldLane.Commit` sends at once, with one request
on its way at a time.

## A failure that was the client's

One run of the kcat test failed with "epoch 2 began at 12, but only 11 had been delivered". kcat's source returns from its consume callback without printing once
SIGTERM has come, and librdkafka has stored the offset by then. No gateway can see that, so the test now has kcat leave while idle; the other clients leave under load.
