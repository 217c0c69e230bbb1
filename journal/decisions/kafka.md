# The Kafka gateway

The gateway keeps no offsets or sequences on disk, and serves unmodified clients. Each section is a place where Kafka's protocol says less than the cluster's promises need, or costs more.

## Storing a Kafka producer's retry once, across a gateway restart

**Replaced** by [numbered runs](kafka-runs.md), but for the limit on a batch and the answers to gaps and to `acks=0`.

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

### The offset of such a retry

At first it was -1, on the guess that clients take that for "not known". They count up from it. With three crashes that each lost an answer, librdkafka reported 219 wrong
offsets of 6,602, sarama 38 of 3,117 and franz-go 1,667 of 2,449. The test of the time skipped any offset below zero.

These ways to the true offset had been turned down, and still are:

- The cluster keeps a session's results only until a later batch says that they arrived. The gateway may have had the result, and died
  before the Kafka client did. Nor does a result say which lane or sequence it was for.
- Searching the lane for the same bytes finds the wrong place when a producer sends equal records in one millisecond.
- Keeping five offsets for each lane of each name would put Kafka's bookkeeping into every broker's execution and checkpoints.

What I had missed is that every event carries its producer's session id, under the brokers' signatures. One session serves one Kafka producer, so the record with sequence
s is the (next - s)th of that producer's events from the lane's end. The cursor now lists [its last sessions](../bugs/kafka/unlisted-sessions.md); sequences shrank to 24 bits to make room, since a retry is
never more than five batches behind. The bytes are compared too, but only as a check that a client has not given a used sequence to other records.
All searches of a topic share their reads, because after a crash every lane may have some. No offset was wrong in the same tests afterwards.

A gateway that may not read cannot find the offset. At first it answered `UNKNOWN_SERVER_ERROR`, the one error that neither denies that the batch is stored nor asks for a retry.
That overlooked the batches behind it. librdkafka fails the one batch, starts a new epoch, and sends the others again: through three crashes it stored 8 payments twice. franz-go failed
2,884 records, and sarama 34. For a time such a retry therefore succeeded, with a first offset of minus its number of records, from which counting up never reaches zero. But going by the
sequences alone [lost records](../bugs/kafka/reused-sequences.md), so it is refused again, and the look in the lane now stops the copies. Only a retry whose records are found apart still gets such offsets.

### Batches too long for one send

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

### Running out of names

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

At first the old cursor stayed until the name's new owner wrote. If that never happened, the old owner had two cursors, and once the newer was overwritten the older
passed for the latest: a retry was stored twice. It showed as a test that got a true offset in place of a refusal, in 5 of 60 runs. Remembering in memory which cursors are
outdated would not survive a restart. So the gateway now overwrites the cursor, with a send of no events, before its owner may take another name. That costs one append for each reuse.

A gateway in a container may come back under another name, and would then have stored a retry again. It now reads the cursors of all the member's gateways, and goes on under
the old name for a producer that it finds there.

### A gap of the gateway's own making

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

### Records that get no answer

With `acks=0`, keyed records were moved to their keys' lanes, since a refusal would go unheard. But kafka-go's default writer deals one key's records over all partitions and sends the batches
side by side, so the lane read 2, 6, 10, 14, 18, 1 and so on. That looked like one order and was not, and no gateway can restore it. Refusing would lose them in silence. They now stay where the
client put them, as in Kafka, with a warning in the log.

Kafka hangs up at a refusal with `acks=0`, and so did the gateway. The client's next write goes into the closed connection, so writing to a forbidden and a permitted topic in turn stored nothing.
Hanging up is meant to make a client look for a new leader, and here there is none to find. The gateway now only logs, and drops an oversized record without the rest of its batch.

## Telling which Kafka consumer sent a fetch

**Replaced** by [callers](kafka-callers.md), which needs no telling. The reasons for `allow_skips` under "Seeking forward" still hold, but a seek is now judged at its commit.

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

### Shared client ids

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

### Seeking forward

Kafka allows it, and then commits past the gap. At first the fetch was served without an epoch and the commit refused. But a client that commits by itself only logs that, so the
lane never committed again. Failing every such fetch would rule out keeping offsets in a database. So the gap's events are rejected with the commit, which lists them for all
members. Each is an entry in the ledger, so a gap is bounded, and a longer one fails the fetch.

Listing was not enough. `kcat -G settlement -o end`, typed to watch new payments, skipped 100 for every member. A flag on the gateway would be one member's leave, and the events are the group's,
so a seek now needs the group's setting `allow_skips`.

A trial with kafka-python then listed events that it had been served. It is eager, yet keeps its position in a lane that it gets back, and each rebalance had begun the record of
what was served anew. That record now lasts as long as the epoch. The same habit would have carried it past events that it read without epochs after a restart, so a connection
that goes on from such events has to do without the lane for one assignment.

### Other details

A worker's events are kept only from its latest fetch on. Keeping all that is uncommitted would be 500 MB at 100,000 events/s and Kafka's commit period of 5 s.
An eager consumer that goes back after a rebalance is served by the reader until it has caught up.

Sync commits, as KafkaJS makes after each partition's batch, would each have waited for the worker's 200 ms timer. `HeldLane.Commit` sends at once, with one request
on its way at a time.

### A failure that was the client's

One run of the kcat test failed with "epoch 2 began at 12, but only 11 had been delivered". kcat's source returns from its consume callback without printing once
SIGTERM has come, and librdkafka has stored the offset by then. No gateway can see that, so the test now has kcat leave while idle; the other clients leave under load.

### A seek that was none

Only a consumer's own commit lists events as rejected, so the question is whether a client can be ahead without its user's wish. It can: it may have read events without an epoch,
which a fencing consumer skips, and then go on from there. That was caught on the same connection but not on a new one, where the events were listed as rejected. The gateway now
remembers where closed connections stopped, and a first fetch from exactly such an offset ends the epoch. I did not take any earlier read for a reason, since a reader with the same client
id in a busy lane would then end every epoch of a consumer that really seeks.

## Who may use a gateway without TLS

Any account on the machine could connect to loopback and act as the member, though it could not read the key. Programs of the gateway's own user had to go on working with no new
setting, which rules out a SASL secret, and Kafka clients cannot dial a Unix socket.

On Linux, `sock_diag` looks up one socket by its addresses and gives its owner. `/proc/net/tcp` has the same facts, but would be read whole for each connection, and kafka-go
opens one for each lane.

The answer has two traps. A socket that its program has closed can be listed as root's, so a stranger could write a batch with `acks=0` and hang up before the look-up. And if the
socket is gone, the kernel answers with any listener on its port. So an answer with no inode, or another peer, is a refusal. The price is that the gateway's own user cannot write and
hang up without waiting for one answer, which every client that was tried does when it asks for the API versions.

macOS has no such call that I could test. Refusing all plain connections there would break its users, so it runs `lsof`, limited to the user's own processes, and refuses unless the
client's end is listed. That code is tested with Debian's `lsof`, and has not run on a Mac.

Two more traps showed later. The look-up goes by addresses, and a stranger can send a batch and reset, which frees them while the batch can still be read. If the owner then connects from that port,
the answer is about the wrong socket. So the accepted socket must still have a peer after the look-up, which `getpeername` tells on both systems, and the socket that was found must not be still dialling.
Demanding the state ESTABLISHED would do too, but would turn away a client that has only finished writing.

In a user namespace the kernel gives the overflow id, 65534, for every user that it cannot map, so a gateway that ran under that id admitted them all. The id is now refused unless the namespace maps
every user. Refusing it everywhere would break containers that run as `nobody` without a namespace, where it means just one user.

## Two Kafka habits that did not fit

### sarama asks about one lane at a time

**Simplified since.** A consumer's questions about lanes that it has yet to fetch share any answer from after their grant, for up to a second, whatever the pauses.

A sarama consumer took 27 s, on a busy machine, to get an event from each of 512 lanes. For each lane it asks for the committed offset, the end and the start, and each question was an
ordered request to the cluster.

I first planned to share an answer among the requests that had queued up behind it. sarama's source shows that none do: it holds a lock for each round trip, also for a fetch that
waits 500 ms. Serving any recent answer would be wrong, since an end must cover what was acknowledged before the question, and sarama treats a committed offset beyond the end as out of
range. So an answer is shared only by questions that are all different and come within 2 ms of the last answer, and an end [only for a consumer's new lanes](../bugs/kafka/shared-lane-end.md). Meanwhile its
fetches do not wait. Committed offsets come from the consumer's own worker. The start now takes 0.27 s.

### Consumers commit every 5 s

That is the default stall age too. The gateway cannot commit for a client, and no request makes a client commit sooner. In the group's model, a member that committed everything every
5.2 s lost 67 lanes in two minutes and was held back. I could not make a real librdkafka consumer lose any in 50 s, at 5 s or at 5.1 s.

Letting a worker declare a longer period would let a hostile one do so too, and a longer default would slow every takeover. Instead a lane is taken at the second review that finds it
past its limit. That costs half a second, and the tests of attacks pass unchanged.

It was tried again under the third rules, with kcat and franz-go at their defaults, each beside three other members' Go workers on 64 busy lanes for 40 s. The oldest event reached 4.87 s, and
there was no move for stalling, no penalty and no late group in `status`. The margin is thin, so the example commits every second.

### kafka-go commits after every event

Its default consumer waits for each commit, so it handled 116 events/s on an idle local cluster, and fewer with any distance. It sends one commit at a time, so there is nothing to gather.

| Option | Verdict |
|---|---|
| **Tell users to set `CommitInterval`** | Chosen, although the default stays too slow to keep busy lanes |
| Commit all that was served, ahead of the client | It would skip events after a crash |
| Answer every client's commits early | Java's `commitSync` would stop meaning what it says |
| Answer early only to kafka-go's default client id, amid a backlog, and at most 64 events ahead | Built in `e809c6e`, and removed. 3,000 events took 0.94 s, against 116 a second |

The early answer went because a killed gateway, or a lane that was taken, lost commits that the client had been told were saved. Nothing that is confirmed may be lost, whatever it gains.
It also made a commit's meaning depend on the client's name, so giving a consumer an id would have changed its guarantees. `CommitInterval` makes the same trade in the client, where the program's author chooses it.

## The gateway's latency at 100,000 events a second

The aim was to add under 10 ms at p99. The lab plays one scenario through either the Go client or franz-go and a gateway, so both are timed and checked alike.
All figures are milliseconds from due time to delivery, three runs each, with everything on one 32-core virtual machine whose host had other tenants.

The first version carried the rate, but slowly. These runs lasted 10 s, with the profiler on:

| Variant | p50 | p99 |
|---|---|---|
| Go client | 69, 70, 30 | 415, 333, 101 |
| Gateway, with one Tallylog client | 277, 243, 264 | 614, 609, 497 |
| The same, and franz-go lingering 3 ms | 210, 218, 200 | 481, 389, 369 |
| The same with no linger, and acknowledgements spaced | 253, 124, 287 | 911, 374, 829 |

Two things showed. Acknowledgements came in clumps, up to 300 ms apart. One block settles all five of a producer's requests; the producer then spends its whole window
at once, and everything after that waits a round trip, which makes the next burst larger. And the one client's loop, which hashes for every consumer and signs for
every producer, was busy for 4.3 to 6.0 s of a profile of about 6 s.

I had expected spacing alone to cure it. It did not: it made more and smaller batches for a loop that was already full. That first spacing also timed each request
through the queue of spaced answers, so it fed on its own delay, and would shrink by only a few percent a request after a stall. Runs at 2,000 events/s on a machine that
was busy with other work said nothing either way.

The second version has a pool of up to eight clients, and times appends on a goroutine of their own. These runs lasted 15 s, with no profiler, on a later commit, so the
Go rows are the only bridge between the two tables:

| Events/s | Variant | p50 | p99 |
|---|---|---|---|
| 100,000 | Go client | 31, 25, 24 | 97, 54, 49 |
| 100,000 | Gateway | 36, 33, 32 | 76, 62, 74 |
| 20,000 | Go client | 18, 17, 15 | 26, 25, 22 |
| 20,000 | Gateway | 22, 20, 18 | 35, 32, 29 |

So it adds 7 ms at 20,000 and 19 ms at 100,000, by medians: a miss. The pool without spacing was not measured, so the share of each in the gain is not known.

What is left, by reasoning and not by measurement: a window of five costs up to a fifth of a round trip at the producer, and a request is answered only when the slowest of
its nine sessions is. Those sessions probably also explain why the gateway takes 4 cores even at the lower rate, since each checks its own results' signatures. One
session for each producer, which needs a cursor of 2 KiB, is the next thing to try.

### Where the time went

With [numbered runs](kafka-runs.md), the gateway added 30 ms. Timing each request's steps showed that its append took far longer than a Go client's. A request of 150 KB made one full batch, which went at once, and a small one, which waited for the relay's next beat. That held one of the client's five requests, so the next was larger still.

These are single runs of 10 s at 100,000 events/s, on a quiet machine, in ms.

| Variant | p50 | p99 | Between a producer's requests, at p50 and p99 |
|---|---|---|---|
| Go client, twice | 24, 28 | 41, 101 | |
| Gateway as it was, with 3 cores stolen | 50 | 109 | 11, 48 |
| No wait for the pace, and a window that lasts half the mean trip | 41 | 100 | 16, 56 |
| One that lasts the mean trip, as before | 32 | 58 | 7, 27 |
| One that lasts half as long again | 34 | 56 | 9, 20 |

So the rest of a large request now goes at once, and a small one keeps to the relay's pace but not its beat. The window lasts up to half as long again as the mean trip, as far as trips vary. That delays acknowledgements by about 10 ms more, and evens out the requests.

In three alternating runs of the result, the p99 was 47, 47 and 53 ms, against 32, 34 and 35 for the Go client. So it adds 13 to 18 ms, and the goal is still missed.

Under 10 ms is hardly within reach. With five requests in flight and a trip of 28 ms, a record waits up to 6 ms in its client, and up to 9 if the window is to outlast the slower trips. Decoding and marking a request take 1.4 ms more. Posing as several brokers would not help, on paper, since each partition would still have five requests in flight.

### The relay held results back

That reasoning took the trip as given. But a relay lets a producer's results gather, so that they share a proof. This costs a Go producer's events nothing, while a Kafka producer's next records wait for the result. So a batch with runs now gets its result at once.

The variants ran in turn, three times, at 100,000 events/s on one 32-core machine. The host stole up to 3 cores in the first turn, and under 0.1 in the others. All figures are ms.

| Variant | p50 | p99 | Acknowledged, at p50 |
|---|---|---|---|
| Go client | 28.8, 23.0, 22.1 | 59.5, 34.9, 34.9 | 32, 26, 25 |
| Gateway, with results held | 30.1, 28.8, 27.2 | 56.3, 45.4, 44.2 | 47, 45, 44 |
| **With results at once** | 29.1, 27.2, 26.2 | 46.1, 44.8, 41.6 | 38, 36, 35 |
| That, and a warm heap of huge pages in the gateway | 30.4, 26.2, 25.6 | 57.6, 43.5, 40.6 | 40, 35, 34 |
| Both, and no run waiting for the pace | 28.2, 28.2, 27.2 | 42.9, 44.8, 45.4 | 37, 37, 36 |

In the quiet turns the gateway adds 9.9 and 6.7 ms at p99, and its first run is 11.2 above the Go client's quiet ones. So it is at the goal, with no margin. This change took 9 ms off acknowledgements, but only 0.6 and 2.6 off deliveries' p99, which is less than I had guessed. The rest of the fall from 13 to 18 had come before it.

The warm heap gained about 1 ms for 512 MiB, which is within the spread, and ignoring the pace gained nothing. Neither was kept. What remains is probably the wait in the client for one of its five requests.

## Defects that Kafka shares

Four defects of clients also occur against Apache Kafka 4.0.2: sarama's before 1.48 after a broken connection, its failed sends during a restart, kafka-go's reordering under `acks=0`, and the doubling of unanswered records by any producer that takes a new id.

## Small behaviours

On SIGTERM the gateway first answers the batches that it has read. Questions about topics and groups wait out an outage. Tools that only ask for a group's offsets need no `NAME@ID`. KafkaJS is shown an empty group's state as a sentence, because offsets cannot be set.
