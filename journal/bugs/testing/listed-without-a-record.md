# Four open bugs were listed with no record of their own

When each known issue was given a link to this journal, a search found no page for these four. They stay listed, since nothing shows that they are fixed. No cause is recorded, and no marked test was found for them.

- Beside a group that is paused, ends or has a rejected event, a Kafka reader from a given offset can wait 20 s or more. That happens if it has a consumer's client id, or its gateway has just started. [The gateway's rule against gaps](../../decisions/kafka-one-connection.md) is the place to look first.
- On busy processors, a worker that keeps up can give up lanes for load. [Slow workers](../../decisions/slow-workers.md) has the rule by which it does.
- A worker that emits can lose lanes after disks were full.
- A store that is no longer listed keeps [its spool](../../decisions/spool.md), even of a deleted topic, until it is stopped.
