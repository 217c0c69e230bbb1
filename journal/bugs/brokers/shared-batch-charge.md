# A topic paid for other topics' events

## How it showed

A producer sent to a busy topic and a quiet one. The quiet topic had 4 MiB of its own, and lost 12 of its 40 small events.

## Cause

A topic was charged what its part of a batch would take in an extract. An extract keeps a hash of every other event in the batch, so that the signature still verifies. The charge fell whether or not an extract was ever made, and a producer joined all its sends in batches.

## Fix

Under the fourth rules, a topic is charged its own bytes. The hashes are noted apart, and count against it only once the floor of chapters has passed them, which is when disks really hold them. Producers join sends to different topics only up to 64 events, whose hashes take less than the page that a lone event counts for. That part needs no vote.

## Tests

`TestABusyTopicsEventsDoNotUseUpAQuietTopicsOwnSize`, `TestTopicsThatShareBatchesKeepAboutTheirSize` and `TestAQuietTopicOutlivesTheBusyOneBesideIt`.

## Cost

Snapshots gain three fields. A producer that alternates between topics signs a batch for at most every 64 events. Speed was not measured.

## What did not work, and what is left

The first version also left the hashes out of the seal, which bounds an extract's size, so peers refused such extracts. Three seeds of the simulator caught that.

One send is one batch. If it has events of several topics, one that outlives the rest still pays 33 bytes for each of their events. Leaving that uncounted would let a writer fill the disks.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

## Under the sixth rules

That remainder is row B10 of the list of known faults. The hashes are now kept beside the size, like [a ledger that no event has matched](../groups/reader-erases-topic.md), and count only once the disks are short. So a writer still cannot fill them. `TestAQuietTopicLosesNothingToSendsThatItSharesWithABusyOne` fails without this, and shows both halves. `TestAQuietTopicOutlivesTheBusyOneBesideIt` had required the loss, and now forbids it.

**Found by** the models that reviewed the third release.
