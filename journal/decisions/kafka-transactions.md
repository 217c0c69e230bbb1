# Kafka's transactions

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

## The problem

A Python program that read, wrote and committed through the gateway doubled 4,000 and 5,909 of 100,020 results through five kills. Only Go's `Emit` and `consume --exec` had each result once, and most of a bank's services are Java.

## The options

| Option | Outcome |
|---|---|
| Markers in the log, as in Kafka | Not built, for [the earlier reasons](exactly-once.md): readers would wait behind a hostile member's open transaction |
| **The gateway keeps the records, and commits them as one batch of a named producer, with the offsets in its trailer** | Chosen. Execution does not change, and the log never has an aborted record. It costs a limit of one batch, true offsets in answers, and Flink |
| Any gateway goes on with an epoch whose last transaction was committed | On paper. It saves one abort after a restart, but the new gateway knows no sequences, and would store a late retry again |
| After a rebalance, fail only the transactions that were open, and one that names a lane which another worker has moved on | Built first, to spare sound programs an abort. It [doubled results](../bugs/kafka/transactions-stale-polls.md) |
| Read a name's cursor without opening it | Not built. A zombie that asks another gateway therefore fences its successor's session, which costs the successor one abort |

## How it works, and why

Package `txn` has the rules. These are the reasons that its comments leave out.

- **An epoch belongs to the gateway that stored it.** Behind one address, a client's records could reach one gateway and its commit another, which would commit half a transaction.
- **Every other gateway opens the name before it answers a commit or an abort.** That fences the first one, so "it failed" stays true. An answer from a cached record was my first design, and is false once the first gateway reopens an idle session and goes on.
- **Before version 5, `EndTxn` names no transaction,** so a new gateway could not tell a repeated commit from a lost buffer. The first announcement of each transaction therefore waits for an append that says so. With version 5 each commit's cursor gives the next epoch, and that append goes. I first put the append at the first record, since a late announcement could turn a true success into a failure, but the next rule covers that.
- **One connection is trusted at a time.** Jepsen saw a late commit end a later transaction in Kafka. A request on another connection is told to try again, which only a client that still waits will do, and an earlier connection is closed. Offsets have a connection of their own in most clients, and a late one of an aborted transaction would skip events, so they have their own gate. After an abort, batches need [a new connection](../bugs/kafka/transactions-late-batch.md).
- **A new program's id leaps by a random amount,** so that an overlooked zombie cannot share an epoch with its successor after a recovery has lost the cursor.
- **The worker signs the commit, but does not finish its events until it is accepted.** Otherwise its timer or a release would commit them without their results. If a batch's outcome is unknown, the consumer leaves its group.
- **Once a consumer loses its position in a lane with uncommitted events, its open transactions and its next one fail,** whichever lanes they name. Clients fetch ahead, so under load most rebalances cost one abort. A staked offset is withheld from consumers until its outcome is known.
- **Plain commits of a consumer that has used a transaction are refused.** librdkafka commits automatically by default, which would pass events whose results were then aborted.
- **A proof names all the transaction's lanes,** since Kafka does not say which input caused a result. An earlier program would name the first lane alone, so transactions need the seventh rules.
- **Batches are appended by rising partition,** which keeps a key's order when a client learns of a split within a transaction.

A program that is told `PRODUCER_FENCED` learns nothing of its last commit, as in Kafka, unless that was the last to succeed under its id.

## What clients need to hear

| Request | To abort and take a new epoch | Why not another code |
|---|---|---|
| Produce | `INVALID_PRODUCER_ID_MAPPING` | As I know their code, Java takes `UNKNOWN_PRODUCER_ID` for retention and retries, and librdkafka stops at `INVALID_PRODUCER_EPOCH`. I tried neither |
| Announcements and `EndTxn` | `UNKNOWN_PRODUCER_ID` | |
| `TxnOffsetCommit` | `ILLEGAL_GENERATION` | It needs no new epoch |
| Any, in a version that has it | `TRANSACTION_ABORTABLE` | |

librdkafka 2.0.2 takes no new epoch when `AddOffsetsToTxn` is refused. After a restart it aborted again and again, until a batch happened to come first. So it is let through there, and its offsets are refused. Each of its aborts is answered `UNKNOWN_PRODUCER_ID`, at which it takes a new epoch and reports success.

## How it was checked

- The simulation in package `txn` runs real state machines between models of programs, connections and the cluster. Its 30,000 seeds had 699,930 commits, 2.5 million late requests, 19,368 commits answered by another gateway and 30,296 recoveries, and broke no promise. Each of five planted bugs is caught by seed 113. A program that runs on through a recovery is excused an error at its abort. Its first two failures were the model's: a client that stayed split between two gateways, and one that aborted with nothing announced.
- Java 3.6, librdkafka 2.0.2 and franz-go, with `EndTxn` 3 and 5, each settle two topics once through kills, a freeze, lost answers, crashes of the gateway, taken lanes, splits and an outage.
- The audit's `transact` held in seed 33, through 194 faults and a recovery, beside two liars. Its first run waited for a group to have no lag while payments kept coming, which was the audit's fault. Seed 34 [did not finish](../bugs/kafka/transactions-fall-behind.md).
- Java 4 would use version 5, and was not run, since conda-forge has no such client. Nor were sarama's transactions.

`TestTransactionsAreRefused` is gone. Its successors are in `transactions_test.go`.

## Speed

`BenchmarkExactlyOnce` copies events of 200 bytes over 64 lanes. Four brokers, the gateway and franz-go shared three cores of a crowded machine, where the beat mostly stood at 40 ms. Each cell has three runs, taken in turn.

| Results a second, in thousands | 1 worker | 16 | 64 |
|---|---|---|---|
| `Emit` | 74, 68, 117 | 194, 178, 185 | 112, 99, 127 |
| `Emit`, waiting for each 100 to be committed | 0.8, 0.7, 0.8 | 21, 21, 21 | 60, 64, 61 |
| Transactions of 100, `EndTxn` 5 | 2.8, 2.8, 5.6 | 33, 32, 30 | 43, 49, 48 |
| Transactions of 100, `EndTxn` 3 | 2.0, 2.3, 3.5 | 15, 20, 20 | 36, 32, 35 |
| Transactions of up to 5,000, `EndTxn` 5 | 56, 32, 51 | 91, 109, 88 | 78, 61, 73 |

| Median commit / median append beside it, in ms | 1 worker | 16 | 64 |
|---|---|---|---|
| `EndTxn` 5 | 35/36, 35/36, 15/9 | 37/38, 37/39, 37/39 | 79/48, 79/43, 78/45 |
| `EndTxn` 3 | 23/19, 18/14, 16/9 | 39/41, 32/33, 34/34 | 56/41, 80/41, 73/41 |

**A commit takes one to two appends, which meets its goal. Transactions of 100 miss theirs, of half `Emit`'s rate.** With version 5 they reach 4 to 5% of it with one worker, 16 to 18% with 16, and 38 to 49% with 64.

What stands in the way is Kafka's protocol. A producer has one transaction at a time, so it makes 100 results for each append, while `Emit` goes on and puts thousands in one batch. Half of one worker's rate would need a commit in under 3 ms, and the quickest append here took 8. To answer sooner would be to answer before the outcome is known. With one worker, vouchers took 0.5 ms of a commit at the median, and the batch waited 0.1 ms in its producer. With 64, the cores were full, and the gateway's connections had about 5% of the profile. So the remedy is more records in a transaction, or more producers.
