# Kafka's transactions, judged from what clients were told

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

Someone who did not write [transactions](kafka-transactions.md) checked them with a recorder and a checker of their own.

## The method

Four brokers, two gateways and three to eight programs ran as processes: Java 3.6, librdkafka 2.0.2, and franz-go with `EndTxn` 3 and 5. Some read two topics and wrote their results to two others. The rest only wrote, so that no offset could mask a false answer. Each record named its transaction and its place there. Programs logged each call and its answer, and kcat read uncommitted meanwhile.

The checker looked for aborted reads, torn or reordered transactions, false successes and failures, commits of zombies, results that were doubled or missing beside the group's offsets, and live reads that the final log lacks.

A proxy lost requests and answers, delayed them, repeated them on new connections, and changed gateways. Programs, gateways and brokers were killed and frozen. Runs also had splits, pauses, an archive, private topics, `only_from`, users, recoveries with and without loss, and a rolling upgrade from the last release.

## What it found

In 18 runs of 15,461 transactions, the checker reported nothing, beyond what a recovery from a backup gave up. Of those, 3,992 ran after the fixes. **Neither bug showed in such a run.** Each needed a script of its own, which passes now.

| Bug | What led to it |
|---|---|
| [An aborted record was stored](../bugs/kafka/transactions-late-batch.md) | librdkafka sometimes stopped with "rewound sequence number", so it uses an aborted transaction's sequences again |
| [Results were doubled](../bugs/kafka/transactions-stale-polls.md) | The check for stale polls passed an offset that equals the group's |

Two things cost time, and gave no wrong answer:

- A program whose producer and consumer stay at different gateways aborts until they meet again. The manual forbids that.
- Once, with the gateway frozen just after a commit, librdkafka timed its next transaction out and aborted it. It was told that the transaction had been committed, which was true of the earlier one, and it stopped.

## Whether the checker can see

With batches or offsets dropped from some commits, it reported torn transactions, false successes, and doubled and missing results. With no gate for late requests, it first reported nothing: requests were late by a random time, and seldom met an open transaction. Released just after a later request of the same client, they gave an aborted read and a false failure within 30 s. Nine of the 18 runs had that change.

`TestTheLogHasWhatTransactionsWereToldThoughRequestsComeLateAndGatewaysChange` keeps that part, with franz-go in made-up time. It fails with the gate gone, and with batches dropped.

## Not tried

Records near the limits, TLS, sarama, Java 4, brokers that lie, and a program that runs on after the operator has accepted a recovery.
