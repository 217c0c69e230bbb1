# Storing a Kafka producer's retry once, across a gateway restart

A Kafka producer numbers its records for each partition, and after a lost answer sends the same batch again. A gateway that has just started must
know whether its predecessor stored that batch. Tallylog's own answer is the cursor, but a cursor has 256 bytes and 512 lanes' sequences need 2 KiB.

These were weighed on paper; only the last was built.

| Option | Why it lost |
|---|---|
| Sequences in memory only | A retry after a restart is stored twice, or refused as unknown, which makes clients renumber and send it again |
| A local log of sends, with the cursor as a place in it | It needs a sync before each send and a state folder, and a gateway could not move to another machine |
| The sequence in a header of each batch's last event, found by reading backward | It gives true offsets, but needs the right to read, shows the header to every consumer, and has no good bound: for a lane that the producer never wrote, the search must end by a clock or a count, and either can be wrong |
| A larger cursor | It is signed in every batch, and kept for good for every name |
| **One named producer for each stripe of 57 lanes** | Chosen |

The cluster stores a cursor with its events or not at all, and opening the name fences the old session, so the answer is exact and needs no clock, disk or
reading. The price is nine sessions for a producer that writes to 512 lanes, each with its own signatures.

Three details came from thinking the crashes through:

- Names are kept for good, so they cannot contain the producer id. They are numbered, and the cursor says whose they are.
- Listing the names at start is not enough. A dead gateway's first batch under a name may still be in a relay, and would give that name an owner after the list was
  read. So every open name that has stored nothing yet is fenced first.
- librdkafka sends up to 10,000 records in a batch, and one send took 4,096 at the time. Sequences count records, so a retry of a half-stored batch sends just the rest.

The tests kill the gateway with five requests in flight, at eight different delays, and send all again.

## The offset of such a retry

At first it was -1, on the guess that clients take that for "not known". They count up from it. With three crashes that each lost an answer, librdkafka reported 219 wrong
offsets of 6,602, sarama 38 of 3,117 and franz-go 1,667 of 2,449. The test of the time skipped any offset below zero.

These ways to the true offset had been turned down, and still are:

- The cluster keeps a session's results only until a later batch says that they arrived. The gateway may have had the result, and died
  before the Kafka client did. Nor does a result say which lane or sequence it was for.
- Searching the lane for the same bytes finds the wrong place when a producer sends equal records in one millisecond.
- Keeping five offsets for each lane of each name would put Kafka's bookkeeping into every broker's execution and checkpoints.

What I had missed is that every event carries its producer's session id, under the brokers' signatures. One session serves one Kafka producer, so the record with sequence
s is the (next - s)th of that producer's events from the lane's end. The cursor now lists its last five sessions; sequences shrank to 24 bits to make room, since a retry is
never more than five batches behind. The bytes are compared too, but only as a check that a client has not given a used sequence to other records.
All searches of a topic share their reads, because after a crash every lane may have some. No offset was wrong in the same tests afterwards.

A gateway that may not read cannot find the offset. At first it answered `UNKNOWN_SERVER_ERROR`, the one error that neither denies that the batch is stored nor asks for a retry.
That overlooked the batches behind it. librdkafka fails the one batch, starts a new epoch, and sends the others again: through three crashes it stored 8 payments twice. franz-go failed
2,884 records, and sarama 34. So such a retry now succeeds, with a first offset of minus its number of records, from which counting up never reaches zero. The same three clients then
had no failure and no copy. Without the bytes to compare, the gateway goes by the sequences as Kafka does, but refuses a batch that is dated after all that the cursor covers.

## Batches too long for one send

I expected parts that are sent back to back to land side by side. Beside a producer that appends to the lane in every block, 1 of 4 batches of 10,000 records did, and in
another run 0 of 4. Kafka's answer has only the first offset.

| Option | Verdict |
|---|---|
| Store the parts, and answer with an error if they lie apart | Built first. A default bulk load with kcat into a busy lane failed, though all of it was stored |
| Refuse every batch of over 4,096 records beforehand | On paper: librdkafka makes them by default and does not split them |
| Bound a batch by its bytes alone, which is 149,000 empty events | On paper: the proof of one event would carry 4.6 MiB of leaves |
| **65,536 events in a batch, and refuse more beforehand** | Chosen. By default librdkafka sends up to 10,000 records, and franz-go buffers 50,000 |

A bundle could already hold 149,000 events, so the work for each bundle is as it was. Three bounds followed the count: the frame with a result, the frame with an event's leaves, and
the last result of each session, which the first rules keep outside a member's window. They now do so only for batches that were possible before.

## Running out of names

228 producers on 512 lanes take all 2,048 names. A name was reused only after two idle minutes, which a restart began anew, so new producers waited. And reuse forgot the cursor.

| Option | Verdict |
|---|---|
| Denser cursors, or more names | On paper: a constant factor, and the member's other producers need names too |
| Forget a producer that hung up after its last answer | On paper: one that timed out, or whose answer a proxy lost, looks the same |
| Refuse every unknown producer older than the last one forgotten | On paper: safe, but it breaks a quiet, long-lived producer for good |
| **Reuse at once, keep the old cursor in memory, and record a horizon** | Chosen |

The horizon is the highest producer id and the latest record timestamp among all that lost a name. It is in every cursor, so it is stored in the same step that overwrites
the old one. A batch beyond it cannot be a retry, as long as a retry repeats its timestamps, and so it is safe to have its client start afresh. A batch within it is refused,
also when it comes back under the new epoch that its client starts after a refusal.

A gateway in a container may come back under another name, and would then have stored a retry again. It now reads the cursors of all the member's gateways, and goes on under
the old name for a producer that it finds there.

## A gap of the gateway's own making

In an outage a batch can time out before it has a session, and so before its sequences are counted. The batch behind it then seemed to leave a gap. librdkafka 2.0.2 answers that with a
new epoch, under which it sends again another lane's batch that had timed out and was stored after all: 5 events for 4. If the refused batch was itself a retry, it stops for good. In a 97 s
outage with its default settings, that ended two of three producers, one with 1 of 98 records stored. My first test passed on the faulty code, since the second batch timed out as well.
The outage must end while that one waits.

| Option | Verdict |
|---|---|
| Answer every gap with an error that is retried | On paper: a producer that the gateway has really forgotten would retry until its records expire |
| Keep it in the appender | On paper: a batch can also time out before it gets there, or fail afterwards with its session |
| One flag for each lane, cleared by a success | On paper: of three batches, the third can come again before the second |
| **Each connection remembers the sequences that it has told to retry** | Chosen. A gap behind one of them gets `NOT_ENOUGH_REPLICAS` |

A client that connects again starts with its oldest batch, so nothing need outlive the connection.

## Records that get no answer

With `acks=0`, keyed records were moved to their keys' lanes, since a refusal would go unheard. But kafka-go's default writer deals one key's records over all partitions and sends the batches
side by side, so the lane read 2, 6, 10, 14, 18, 1 and so on. That looked like one order and was not, and no gateway can restore it. Refusing would lose them in silence. They now stay where the
client put them, as in Kafka, with a warning in the log.

Kafka hangs up at a refusal with `acks=0`, and so did the gateway. The client's next write goes into the closed connection, so writing to a forbidden and a permitted topic in turn stored nothing.
Hanging up is meant to make a client look for a new leader, and here there is none to find. The gateway now only logs, and drops an oversized record without the rest of its batch.
