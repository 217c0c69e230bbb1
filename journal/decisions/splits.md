# Splitting a topic, and pausing lanes

A topic's lanes were fixed for life, so a group could never use more workers than its founders had foreseen. Kafka can add partitions, but a key's old and new events then have no order.

A split multiplies the count, so each new lane's keys all come from one parent. A group leaves the child alone until the parent is committed up to where it ended at the split. Nothing is copied, and no offset changes.

## How the cluster knows which count a batch was made for

Brokers cannot see keys, which may be encrypted or on a store. So the producer must say which count it used. These were weighed on paper, but for the first, which had a prototype.

| Option | What spoke against it |
|---|---|
| The version that a batch names for private topics' readers | `Send` chooses the lane and sealing names the version, so buffered events would pass as new unless every batch were placed again |
| A list of counts in the batch's trailer | Consumers never see trailers. To say whether an event is in its key's lane, a worker would need the births before it used any event. They come by another path, so it would either wait or be wrong for a moment |
| **The count in each event,** in the 16 bits of its lane that no topic can use | It needs the topic's first count in the configuration, since earlier events name 0 |

With the last, the stamp is made together with the choice, so the two cannot disagree. It costs no bytes. `Record.Pinned` is exact for handlers and exports with no state at all, and a verified event tells a reader of a split. A split that leaves the parent silent shows only in the sources' versions. One source's claim makes a reader ask, and a false claim has that source ignored for a doubling time.

Two mistakes were caught by tests. The count was at first outside an encrypted event's key, so two bytes could be changed without harm to its opening. Once it was inside, the copy of a turned-back batch dropped it, and a private topic's producer failed at its second split.

## The pauses

Seven brokers of `tallylog dev` took 20,000 events/s of 500 bytes with Zipf keys, from 8 producers to 16 workers, on a shared and busy machine. A seventeenth worker joined, and 3 s later 512 lanes became 1,024. Each figure is the longest time in ms from due to handled, within 2 s, in each of three runs. Every run handled all of its 230,000 events once and in their keys' order, and no lane left its owner at the split.

| Build | Calm | Lanes of the handoff | Keys that stay | Keys that move |
|---|---|---|---|---|
| The first | 170, 181, 190 | 243, 163, 136 | 317, 289, 352 | 316, 285, 348 |
| The same, with a store each | 218, 234, 298 | 257, 269, 221 | 349, 417, 305 | 343, 424, 336 |
| Half an hour later, with others' changes and a quieter machine | 82, 113, 116 | 95, 231, 64 | 116, 122, 116 | 115, 123, 118 |
| That, but owners do not commit at a birth | 143, 115, 172 | 150, 187, 103 | 277, 207, 197 | 655, 553, 610 |

The rows were not run alternately, so compare only within one. Naming the births in a grant takes the moved keys' extra wait from about 380 ms to none that shows: the child opens while its first events are still being placed again.

The aim was that keys which stay never pause. Their lanes do not, but their events share batches with moved ones, so they too are turned back once. That costs about two round trips: one for the batches in flight to come back, and one to send them again. The producer asks for the configuration during the first. Accepting old batches for a while would end the delay, but one producer could then append to a parent after another had been acknowledged in the child.

A source takes a subscription to any lane under the limit. It used to hang up on one that it did not know, which after a split would have cost a worker its other lanes at each source that was a block behind.

## Kafka producers

A stale client's records are placed again by the producer's own logic, and stay one numbered run under the partition that the client named. The trouble comes when it learns the new count with records still queued: the same key is then in two queues. Execution refuses the older run if the newer came first, so order is safe. These were tried to make that refusal rare, with kcat sending 400,000 records as fast as it could in batches of 200, while 8 lanes became 24.

| The first run in a new partition is put off | Records refused |
|---|---|
| Until none has been moved there for 250 ms | 98,800 |
| Until none has been moved there since its last try | 86,800, 65,600, 67,800, 21,200 and 78,800. The guess was that librdkafka serves partitions in turn |
| **Until the old partition has a run with nothing to move, or the client sends nothing else between two tries,** or else for 30 s after a large run and 250 ms after a small one | 0, 0 and 0 |

No record was out of order in any run. The last is still a guess at the client's queues, and does nothing for producers that are not idempotent, since a retry could reorder those. Those are now [refused](kafka-refusals.md). `--partitions` hides the split from idempotent ones. It is off, because a reader on such a gateway would miss lanes, and so is refused.

## Pausing

A paused lane waits as a child does, so the assignor and the stall rules needed nothing new. Its age starts again when it opens, and only its lag shows the wait.

A vote takes five of seven admins, which is slow in an incident. One member alone could stall a group for ever. So f+1 of a group's members suffice, or all of them, and their workers may ask. The command asks by default, and `--vote` is for a group whose members will not. A request counts as a join that moves as many lanes, since history keeps the moves, but taking one back is never refused.

## Checks

One seed in seven of the simulator has a topic that is split and paused. Seven planted bugs were each caught by a seed of 150 or less. The audit's `keys-keep-order` held on two seeds, and failed on a build whose children open at once.
