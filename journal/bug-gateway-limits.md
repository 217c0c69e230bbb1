# Three claims about the Kafka gateway

## `UNKNOWN_SERVER_ERROR` once names have been reused

It is true, and `TestWhatMayBeTheRetryOfAForgottenProducerIsRefused` shows it. The answer goes only to a batch that may be the retry of a producer whose cursor is gone: its name went to another, and the gateway has since restarted or retired 65,536 more. Nothing is stored twice or falsely acknowledged. Any bounded memory must forget some producer, and [the gateway's journal](kafka.md#running-out-of-names) has the options that were weighed. Nothing was changed.

## A program with the owner's client id can be taken for the owner

It is true, and `TestConnectionThatTookAnEpochFirstCostsItsOwnerANewOne` shows it. A fetch names no member, so another program's first fetch from the committed offset can be the same bytes as the owner's. That program then sees the epoch until the owner asks too, which ends it. The owner is served nothing meanwhile, so it commits nothing. A client id for each consumer rules it out. The cases in which the fetch does differ are [mended](bug-outdated-consumer.md).

## kafka-python's idempotent producer never came back from an outage of 325 s

This was seen once, and was not reproduced. Debian's kafka-python 2.0.2 has no idempotent producer, and no newer one was run.

A later version's `producer/sender.py` suggests a cause in the client. When a batch that was being retried expires, the sender takes a new producer id and returns, without sending the batches that it has just drained and whose partitions it has muted. That is from reading alone. It also names no old id when it asks for the new one, so the gateway could not know its unanswered records again.
