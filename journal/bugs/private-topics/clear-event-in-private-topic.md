# A writer could append in the clear to a private topic

## How it showed

A batch with a plain event for a private topic was appended, and every broker could read what the readers took for a private payment.

## Cause

Parsing sees an event's bytes but does not know which topics are private. Execution knows that, but with stores it does not see the bytes.

## Fix

In a batch that names a version of the readers, parsing notes whether each event is marked as encrypted, and a manifest carries that in the top bit of the event's size. Such batches exist only under the fourth rules, so no older manifest is read differently. Execution turns back a batch that has any other event for a private topic. An honest producer then encrypts it and sends it again.

## Tests

`TestNoEventIsAppendedInTheClearToAPrivateTopic`, with whole bundles and with manifests, and `TestAnEventInTheClearIsNotAppendedToAPrivateTopic`.

## Cost

It needs the vote for the fourth rules. A private send that is under way at that vote is turned back once. Each parsed event takes 8 more bytes of memory. Speed was not measured.

## What remains

The check starts once every reader has a key, so a topic that was in the clear under the second rules takes such events until then. A writer can still show its contents to brokers, in a batch that is turned back or in an event that nobody can open, but no reader takes that for a payment.

## A second try at breaking it

It took the check out, and `TestAnEventInTheClearIsNotAppendedToAPrivateTopic` then failed. It read the manifests of older builds, sends to open and private topics at once, and a producer's way back after a refusal, and found nothing.

**Found by** a model that tried to break an earlier fix.
