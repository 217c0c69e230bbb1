# A payment that was never stored was refused to every new Kafka producer

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. No producer's records are compared with another's.

**How it showed.** KafkaJS [reused a stored sequence](reused-sequences.md) for a payment with a date of its own, and was rightly refused. Each new producer that sent the payment then got `UNKNOWN_SERVER_ERROR`.

**The cause.** The gateway refuses a new producer the records that an older one abandoned, unless their batch is known not to be stored. It did not count this refusal as such.

**The fix.** It does now, by the rule that a new epoch uses. It looks at every abandoned batch with an equal record, since one that was refused may have come again and been stored.

**Tests.** Those of `appender/abandoned_test.go` (deleted in eb47632d). With KafkaJS on real processes, the first new producer stored the payment.

**Found by** a tester, a model that did not write the code, on real processes.
