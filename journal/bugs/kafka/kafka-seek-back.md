# Seeking back lost payments with some Kafka clients

An independent reviewer of the journal (a model) found it. The last section tells how it showed, and its cause.

**The fix.** After KafkaJS has committed a lower offset, its next question about that lane on the same connection gets that offset. The group's offset stays. `TestKafkaJSThatSeeksBackUnderAutomaticCommitsGetsTheRecordAgain` failed before, and no cost is known.

A program that commits a record before it has settled it, and then dies, still loses it.

## Before that

**How it showed.** The manual told a consumer that fences to seek back to a record that it refuses. Programs that did so were run with six clients, on 60 records and through a restart of the gateway. One kind refused a record for good, and another refused every tenth once.

| Client | With its default commits |
|---|---|
| KafkaJS 2.2.4 | All 60 records were committed, of which it had settled 5 or 15 |
| librdkafka 2.0.2 | The record that it refused for good was committed |
| kafka-go, sarama | They cannot seek in a group, so the lane stopped at a refused record |
| kafka-python, franz-go | They did as the manual said |

**Cause.** KafkaJS commits a record when its handler returns. It then seeks by committing the lower offset and reading that back, and a commit here never moves an offset back. librdkafka stores a record's offset as it hands it out. A seek is also [undone just after a join](kafka-kept-answer.md), which the manual said only of a restart.

**Fix.** The gateway cannot tell such a commit from that of a settled record, and the ledger cannot take one back. So [the manual](../../../docs/kafka.md#groups) now says for each client how to commit only what was settled, and how to go back.

**Test.** No test was added, since the product did not change. With those settings, all six clients settled and committed all 60 records in the second kind of run, and committed just the 5 before the refused record in the first. Java's client was not run.

**Cost.** To go back, kafka-go and sarama join again and repeat all that they have not committed.

**Found by** a model that tried the manual with real clients.
