# One event's headers could stop other members' Kafka consumers

**How it showed.** Python's clients raise an error at a header's name that is not UTF-8. librdkafka gives no headers for a record with over 100,000, not even the epoch, and KafkaJS takes minutes for it. Any writer could send either.

**The cause.** The gateway passed a producer's headers on as they were.

**The fix.** It replaces what is not UTF-8 in a name with `?`, serves only the first 1,024 of a producer's headers, and says so in the header `tallylog-altered`. The log keeps the event whole.

**Tests.** `TestAnotherMembersHeadersCannotStopAKafkaConsumer` and `TestRecordSaysThatItsHeadersWereAltered`.

**Cost.** A Kafka consumer cannot see the headers beyond that. Speed was not measured.

**A second try at breaking it.** That was by reading, for a cleaned name that could pass for one of the gateway's own, and found nothing.

**Found by** the models that reviewed the third release.
