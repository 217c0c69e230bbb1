# Kafka consumers: a fetch counts for its caller

## The problem

A Kafka fetch names no group and no member, and most clients send it on another connection than their heartbeats. [The first design](kafka.md#telling-which-kafka-consumer-sent-a-fetch) worked out whose each connection was from what it asked for, so as to put the lane's epoch on the owner's records alone. Each wrong guess got another rule: probation for readers, a roll of consumers on disk, barred offsets, hushes, contests and rationed first answers. The package reached 2,188 lines, and the README listed six defects that came from it. One was a stall that nobody could explain, which [turned out](../bugs/kafka/kafka-go-shared-id-stall.md) to be one of those rules too.

The marked tests showed why this could not end. Each had a harmless client and a harmful one that sent the same bytes.

## The epoch header

A *caller* is a certificate, a host and a client id, which is all that a fetch says. Default settings give many programs one caller. It has [since gained the process](../bugs/kafka/shared-client-id.md).

| Option | Verdict |
|---|---|
| Go on matching connections to consumers | It cannot be made exact, as above |
| Stamp a fetch with the epoch of each of its caller's consumers that holds the lane | A prototype of 707 lines passed the churn tests with six clients. But a consumer that has lost a lane is shown its successor's epoch, so the header fences nothing where it is most needed |
| Stamp only if the caller has just one consumer | On paper: a plain reader, or a consumer that has yet to hear of a restart, is no consumer that the gateway can count |
| Stamp only for client ids that are not a library's default | On paper: two copies of one program share the id that it sets |
| Advertise a port for each consumer | On paper: the address comes in Metadata, which names no member either |
| **No header** | Chosen |

Nothing is lost by that. A lane's events never change, so a database needs no epoch to apply each once: it applies a record only if it is the lane's next. It does not matter which program gets there first. The header had also been a source of loss by itself, since a program had to skip records without one, and its client then committed them.

## What a commit may pass

A fetch counts as sent to each of its caller's consumers whose worker holds the lane with a lease. A commit may pass only what was so sent.

- **A commit past that** may be a seek, or a position that the client kept from before a restart. The old code guessed which. Now the first is always refused, and the lane is left out of one assignment. A client that kept its position drops it, and one that seeks does so again, which tells them apart.
- **The epoch does not end for that,** as it did in the prototype. Ending it costs a round of agreement, and can move the lane to a consumer that has yet to be refused once.
- **A second such commit** gets `POLICY_VIOLATION`. If that were all, a client that missed the one assignment would never commit again, and a simulated one did not. Sending it back every time could starve kafka-go's program, which retries a commit before its client has fetched. So it is then left alone for 10 s, [or longer if that was too short](../bugs/kafka/sent-back-too-soon.md).
- **"Second" is judged by the first unsent offset,** and not by the committed one. A program that skips one bad record commits part of the way to it in between.
- **A member id is known only from its caller.** Another caller's fetches would not count, so it could never commit.

A gateway without the role `reader` has only its workers' streams. It rewinds one for a consumer that goes back. A fetch from anywhere else gets an error that clients retry, and sends the lane's owner back, since it may be that one's.

A consumer's fetches use ends that may be a second old, to save a block of latency each. A reader with its caller cannot be told from it, so every fetch that does not go on from the connection's last gets fresh ones.

A connection still shows two things, neither of which is a guess. If it carried a member id and closes, that consumer has one heartbeat's time to come back. And its questions about offsets keep that consumer alive, since sarama's heartbeats wait behind them.

Two answers had depended on the client's name. A KIP-848 join is now answered at once for all clients, with no lanes. A commit of a lost lane gets `UNKNOWN_MEMBER_ID`, where librdkafka would retry `STALE_MEMBER_EPOCH` for its whole session. Java's client has not been run with that.

## The state machine and its simulation

`kafka/groups` takes events and a time, and returns decisions. Its test runs it over real brokers and workers on the simulated host. The model clients are eager, cooperative and KIP-848, share client ids, keep positions, seek, and repeat old commits. Requests are delayed past their timeouts, clients freeze and die, and gateways are killed and cut off. The judge keeps its own record of what each caller was sent under a lease.

Thinking through late requests showed three stalls on paper, which the old code had too. A late JoinGroup and SyncGroup could grant lanes that the client never heard of, so generations are now checked. A KIP-848 client could miss an assignment, so the next waits until it has seen the last. And a consumer that sent heartbeats but never joined again stayed for ever, so it now ends at its rebalance timeout, as in Kafka.

No seed of 400 failed. Of 18 planted bugs, 24 seeds caught 13. At first they missed three of those, since the model's reader filled every gap and no client repeated a seek. The other five need races that the seeds did not reach, and have scripted tests.

On real processes, consumers with default client ids went through joins, leaves, a kill of the gateway and a freeze of 16 s. Each group committed all 23,500 events.

| Client | Handled | Never handled |
|---|---|---|
| librdkafka 2.14.1, KIP-848 | 23,768 | 0 |
| librdkafka 2.14.1, `consume()`, eager and cooperative | 23,825 and 23,701 | 0 |
| kafka-python 2.3.0 | 23,983 | 0 |
| librdkafka 2.0.2, `consume()`, eager and cooperative | 23,587 and 23,696 | 487 and 404 |

The last row is that client's own defect: it was sent those records, and dropped them.

## Recoveries

The gateway used to record how far each client had got, date that by blocks, and ask the brokers what a recovery had kept. That took about 760 lines and a file. It still missed a second recovery, and refused clients that had lost nothing.

| Option | Verdict |
|---|---|
| Keep the records, and judge them by eras | On paper: a restarted gateway still knows nothing of what its clients have had |
| Leader epochs, as Kafka uses for truncation | In a trial against Kafka 4.0.2, only franz-go told its program by default. Java and librdkafka went back with no error, and three other clients skipped 50 records |
| **Refuse everything until `--after-recovery` names the last recovery** | Chosen. It costs a restart even if nothing was lost |

A process thus serves one history for its life. The ids are compared for equality, and every one of the gateway's clients must have heard of just that recovery, both before a request and before its answer.

## A slow first fetch

A first fetch waited for each topic's ends and opened its reader in turn, however long that took. Now all topics' ends are asked for at once, the wait bounds them, and readers open in the background. With 20 topics and a round trip of 150 ms to the brokers, every answer came within a wait of 375 ms.

That first served only one topic. A question that came while another was on its way was put only when someone waited for it, which for later topics was too late. The cache now asks again by itself.

If the cluster takes longer than a reader's wait, no answer can be both in time and fresh. Serving the ends that an earlier fetch asked for would give a program an end below a record that it had had acknowledged. So such a fetch is still held, but only if the last answer really took longer than the wait, and the log says so if the client hangs up.

## Cost

The lab's `kafka` scenario ran at 10,000 events/s with four brokers, three times in turn, on a machine with a load of over 200. The producers' side changed too, so this shows only that nothing got worse.

| Gateway | Cores | p99 in ms |
|---|---|---|
| Before | 0.81, 0.78, 0.95 | 166, 860, 129 |
| After | 0.75, 0.65, 0.69 | 137, 147, 133 |

## Left as it was

Large events still have three budgets: the fetcher's, the runner's and the streams'. The fetcher lends memory until an event is taken, and the other two bound what is held after that. One budget would need loans that last until the user is done, and that the fetcher can call in. That is a redesign of its flow control, and was not tried.

Tests with stock clients of classic groups keep real time. sarama, kafka-go and franz-go each hold a mutex across a round trip, and a goroutine that waits for one stops made-up time.

## Readers that look like consumers

A consumer that has yet to hear of a restart looks like a reader. So a reader can wait for `handoff_deadline` and 10 s where one of its member's groups must stop: at its end, in a paused lane, or at an event that is rejected or for other readers. To avoid that, use a client id that no consumer has had for a day, on a gateway older than that wait. Or start from the earliest offset or a time, except in kafka-go and sarama. Before version 6 of the rules, any client id waits.
