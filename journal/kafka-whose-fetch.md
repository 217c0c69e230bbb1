# Telling which Kafka consumer sent a fetch

A commit must not pass what the owner was served, and a record must carry its owner's epoch. But a fetch names no group and no member, and comes on another
connection than the heartbeats.

| Option | Verdict, on paper |
|---|---|
| Count whatever the gateway served to anyone | A tool that reads the topic would let a consumer commit events that it never fetched, and a frozen consumer would get its successor's epoch |
| Advertise a port of its own to each client | Exact, but the ports vanish at a restart, and no firewall rule can name them |
| Hide a token in the leader epoch | It comes from Metadata, which names no member either, and KafkaJS does not send it back |
| The process that owns the socket | Only on loopback, blind to two consumers in one program, and wrong behind a proxy that forks |
| Refuse a second consumer with the same client id | Every library's default would fail, and a plain reader never joins |
| **Client id, host and certificate, and then what the connection asks for** | Chosen. The first part is exact if each consumer has its own id |

## Shared client ids

Default ids are shared ("rdkafka", "kgo"). At first a fetch counted for every grant that it could be from, and carried a header for each. So after a restart a consumer that had
not yet heard of it got its successor's epochs, and so did a plain reader. In a test with two groups and a reader, all three got both groups' epochs on every record.

Now a grant is bound to one connection. Binding it to the first that asks is not enough: if that is the wrong one, the owner gets records with no epoch, passes over them as it
should, and commits them, since they were served. So a connection that may be the owner's gets the epoch or nothing. The evidence that rules one out is:

- It carries another consumer's heartbeats.
- It twice asks for a lane that the consumer lacks. Once is not enough, since a fetch may be on its way as the client lets go. A newcomer is given no lanes for 200 ms, and waiting
  fetches are answered, so that whoever reads already shows this.
- The consumer has committed events that only the holder was served, and the holder is still asking.

If none settles it in 2 s, the lane is released. The consumer is made to let go, and whoever still asks is ruled out. Ending the epoch whenever the holder's connection closes would
close the last gap, but clients may reconnect at any time, and each time would cost a rebalance.

With three librdkafka consumers and a reader, all with default settings, on 512 lanes through two SIGKILLs of the gateway, none of 1,536 epochs reached two programs, the reader got
none, and each of 134,998 events came with an epoch.

## Seeking forward

Kafka allows it, and then commits past the gap. At first the fetch was served without an epoch and the commit refused. But a client that commits by itself only logs that, so the
lane never committed again. Failing every such fetch would rule out keeping offsets in a database. So the gap's events are rejected with the commit, which lists them for all
members. Each is an entry in the ledger, so a gap is bounded, and a longer one fails the fetch.

Listing was not enough. `kcat -G settlement -o end`, typed to watch new payments, skipped 100 for every member. A flag on the gateway would be one member's leave, and the events are the group's,
so a seek now needs the group's setting `allow_skips`.

A trial with kafka-python then listed events that it had been served. It is eager, yet keeps its position in a lane that it gets back, and each rebalance had begun the record of
what was served anew. That record now lasts as long as the epoch. The same habit would have carried it past events that it read without epochs after a restart, so a connection
that goes on from such events has to do without the lane for one assignment.

## Other details

A worker's events are kept only from its latest fetch on. Keeping all that is uncommitted would be 500 MB at 100,000 events/s and Kafka's commit period of 5 s.
An eager consumer that goes back after a rebalance is served by the reader until it has caught up.

Sync commits, as KafkaJS makes after each partition's batch, would each have waited for the worker's 200 ms timer. `HeldLane.Commit` sends at once, with one request
on its way at a time.

## A failure that was the client's

One run of the kcat test failed with "epoch 2 began at 12, but only 11 had been delivered". kcat's source returns from its consume callback without printing once
SIGTERM has come, and librdkafka has stored the offset by then. No gateway can see that, so the test now has kcat leave while idle; the other clients leave under load.

## A seek that was none

Only a consumer's own commit lists events as rejected, so the question is whether a client can be ahead without its user's wish. It can: it may have read events without an epoch,
which a fencing consumer skips, and then go on from there. That was caught on the same connection but not on a new one, where the events were listed as rejected. The gateway now
remembers where closed connections stopped, and a first fetch from exactly such an offset ends the epoch. I did not take any earlier read for a reason, since a reader with the same client
id in a busy lane would then end every epoch of a consumer that really seeks.
