# Execution numbers Kafka's batches

## The problem

A gateway had to tell a Kafka producer's retry from a new batch, after a kill or at another gateway. It did so from [cursors, producer names and searches of the lane](kafka.md). Every gap in that knowledge became a guess, and the guesses grew to 2,751 lines. The README listed over a dozen ways in which they doubled a record or refused a sound one, and each fix had added another.

The first design had turned down keeping sequences in the cluster, since that puts Kafka's bookkeeping into every broker. That was the wrong guess. The bookkeeping is about 200 lines of execution, and the appender now has about 800.

## The design

A Kafka batch is a *run* in a batch's trailer. The state keeps each writer's last five runs in each lane. Execution appends a batch only if each run continues its entry or names the entry that it replaces, and otherwise returns the entries. The gateway sends every batch at once, and judges only what comes back. So it needs no memory, no name and no right to read.

### The trailer

| Option | Verdict |
|---|---|
| A longer cursor | Its length has nine bits, and all but 255 of their values are taken |
| Protocol Buffers | On paper: an allocation for each run, and unknown fields would need a rule of their own |
| **A flat trailer, announced by the top bit of the count of events** | Chosen. Older builds refuse that count, and a batch without one has the bytes and the hash that it had |

Counts of lanes, a worker's commit and a flag for packed values have their places already. The flag is there because execution may see only a manifest: an event may be packed only if its batch's trailer says so, so manifests needed no new bit. A test that flips every bit of a private event found that the packed bit did not stop it from opening, and now it does.

### The state

These are for a full member, with 256 writers in 512 lanes, on a crowded machine (`go test ./internal/core/state -run XXX -bench Writers`).

| What | Cost |
|---|---|
| Executing a run | 0.5 to 1.0 µs |
| Taking a snapshot, on execution's loop | 1 to 2 µs. It grows with the writers, and not the entries. Copying a table of that size had taken about 45 ms |
| Encoding it, off the loop | 60 to 150 ms |
| An entry in a checkpoint | 71 bytes, or 9 MB in all |

A writer is copied when it first changes after a snapshot. Entries were first laid out with 26 bytes for each run, which comes to 17 MB for a member, so they hold differences as varints. Writers expire a minute's worth at once. With exact times, a full member could have made every block search its table.

### What goes behind a batch that is turned back

A batch for former readers takes all on its heels back with it. My first design did the same for runs, but their own numbers keep them in order, so they take none. The gateway has one rule instead: a run may follow others of its partition only if they are all in flight and it continues them. That gives three things at once. A batch comes back only for a run that can then be judged, so nothing circles. Runs go again in order. An outage queues no copies, which also ended the polling of sockets for hang-ups.

A known retry gets its offset even behind a run that is owed. Otherwise a client that had given the earlier one up would be refused a stored batch until it expired.

Each connection has its own session. A shared one would save two blocks at the start, but a refusal ends a session, and in an outage each of librdkafka's new connections could queue its copies. Its own cannot open then.

### Notes

**Changed since.** A note now covers [timestamps](../bugs/kafka/dated-retry.md), and its second half serves [new epochs](../bugs/kafka/shorter-batches.md) or [splits](../bugs/kafka/redealt-retry.md).

A note is four bytes of digest and four that mark the run's last record. Both have a key. The key and the writer's id come from one slow hash of the producer's id, for if the key were the id itself, a broker that knew one record could try ids at the speed of one hash. Earlier releases took ids from the clock, so in private topics those have empty notes.

### sarama before 1.48

It should be refused only if it can be told from later versions, and its source shows that it mostly cannot. Up to 1.46 it gives its program's version as its own, and 1.45 by default sends no name. But nothing before 1.49 can send version 8 of a produce request. So any sarama that sends an earlier one is refused idempotence, which costs a user of 1.49 one setting that the manual already asked for.

## The simulation

`go test ./internal/kafka/appender -seeds 500` runs four real brokers and the real sessions of three gateways. Six model clients retry with new dates, renumber as librdkafka does, or reuse sequences as KafkaJS does. Gateways are killed, frozen and cut off, answers are lost, requests arrive after their client has moved on, and the cluster stops.

**It found a fault in the first design's rule,** in 5 of 200 seeds. Execution took a run at sequence 0 for a writer's first if there was no entry. An unknown producer whose sequences were just wrapping had that run overtake earlier ones that had been turned back. Now a first run always says that it is one. The gateway says so unasked for a run at 0 that follows nothing, so a new producer still pays no round trip. 500 seeds passed after that.

A scripted test found a second. A new epoch's run that merely timed out made the gateway forget what was owed in the old epoch.

Ten bugs were planted in the real code, one at a time:

| Bug | Seeds of 8 that caught it |
|---|---|
| The digest is not compared | 2 |
| The last record's mark is not compared | 7 |
| An older epoch may replace a newer | 5 |
| A run behind an owed one is judged like any other | 8 |
| A run is judged while an earlier one waits to go again | 8 |
| Execution takes any first sequence | 4 |
| Execution lets a run replace any entry | 8 |
| Four runs are kept | 8 |
| A run gets its batch's first offset | 8 |
| The digest covers timestamps | 8 |

The third, sixth and seventh were missed at first. The gateways noticed every hang-up at once, and the clients met new lanes only as they started. The faults were widened until those showed, and the wider faults found the real one above.

## What it costs

At 30,000 events a second through franz-go, the two builds ran in turn on nine crowded cores. The gateway used 1.57, 1.53 and 0.97 cores before, and 1.43, 1.08 and 1.23 after. Acknowledgements took 96, 220 and 686 ms at the median before, and 189, 315 and 294 after. The noise is far above any difference, so the figures in the manual must be measured again on a quiet machine.

Three things that the old gateway sometimes did are given up, and Kafka does none of them. It compared a new producer id's records with abandoned ones. It found copies further back than five batches, or in a new epoch's batch that was [cut short](../bugs/kafka/shorter-batches.md) of a stored one's last record. And it gave such copies their offsets, where they are now refused.
