# Three claims about the Kafka gateway

## `UNKNOWN_SERVER_ERROR` once names have been reused

It is true, and `TestWhatMayBeTheRetryOfAForgottenProducerIsRefused` shows it. The answer goes only to a batch that may be the retry of a producer whose cursor is gone: its name went to another, and the gateway has since restarted or retired 65,536 more. Nothing is falsely acknowledged. Any bounded memory must forget some producer, and [the gateway's journal](../../decisions/kafka.md#running-out-of-names) has the options that were weighed. It stays open, as the marked test `TestRetryLearnsItsOffsetAfterItsNameWasReusedAndTheGatewayRestarted`. Looking for equal records cannot settle it, since the lost cursor was all that said which sessions were the producer's.

One copy was possible. KafkaJS and older sarama date a retry anew unless the program gave a timestamp, which took it past the horizon. If it was the producer's first batch in its lane, it was stored again. The gateway now [looks in the lane](old-producers-refused.md) for such a batch. The test is `TestRetryThatWasDatedAnewIsNotStoredAgainAfterItsNameWasReusedAndTheGatewayRestarted`.

## A program with the owner's client id can be taken for the owner

It is true, and `TestConnectionThatTookAnEpochFirstCostsItsOwnerANewOne` shows it. A fetch names no member, so another program's first fetch from the committed offset can be the same bytes as the owner's. That program then sees the epoch until the owner asks too, which ends it. The owner is served nothing meanwhile, so it commits nothing. A client id for each consumer rules it out. It stays open, as the marked test `TestProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch`. The cases in which the fetch does differ are [mended](../upgrades/outdated-consumer.md).

## kafka-python's idempotent producer never came back from an outage of 325 s

It is true of kafka-python 2.3.0 with its defaults. After the outage it had all 8 partitions muted, and none of 33,500 later records was acknowledged.

The gateway waited for the request's whole timeout, so the client hung up just before the answer. If a batch has expired by then, kafka-python raises a `TypeError` in its own handler, and never unmutes that request's partitions.

The gateway now answers after nine tenths of the timeout, which `TestAppendGivesUpBeforeItsClientHangsUp` checks. The producer then came back from outages of 135 s and 325 s, one run each, and nothing was stored twice. No test in the repository runs kafka-python. A gateway that is itself paused or cut off cannot answer in time, and would still stop it.

The cost is that a client with a fixed number of retries uses them up a tenth sooner.

**Found by** the models that reviewed the third release.
