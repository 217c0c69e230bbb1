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
reading. The price is nine sessions for a producer that writes to 512 lanes, each with its own signatures, and that a retry after a restart learns no offset.

Three details came from thinking the crashes through:

- Names are kept for good, so they cannot contain the producer id. They are numbered, and the cursor says whose they are.
- Listing the names at start is not enough. A dead gateway's first batch under a name may still be in a relay, and would give that name an owner after the list was
  read. So every name still open is fenced first.
- librdkafka sends up to 10,000 records in a batch, and one send takes 4,096. Sequences count records, so a retry of a half-stored batch sends just the rest.

The tests kill the gateway with five requests in flight, at eight different delays, and send all again.

## The offset of such a retry

It is -1. I looked again for a way to give the true one, and found none that is exact.

- The cluster keeps a session's results only until a later batch says that they arrived. The gateway may have had the result, and died
  before the Kafka client did. Nor does a result say which lane or sequence it was for.
- Searching the lane for the same bytes finds the wrong place when a producer sends equal records in one millisecond. A wrong offset
  is worse than none.
- Keeping five offsets for each lane of each name would put Kafka's bookkeeping into every broker's execution and checkpoints.
