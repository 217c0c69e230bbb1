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

The hashes are now kept beside the size, like [a ledger that no event has matched](../groups/reader-erases-topic.md), and count only once the disks are short. So a writer still cannot fill them. `TestAQuietTopicLosesNothingToSendsThatItSharesWithABusyOne` fails without this, and shows both halves. `TestAQuietTopicOutlivesTheBusyOneBesideIt` had required the loss, and now forbids it.

## On short disks

There, under the sixth rules, these hashes count again, as do a wide topic's lists of lanes and a group's small commits. So committed events go before they fill the size. Three tests showed it:

| Test | Events lost |
|---|---|
| `TestAQuietTopicLosesNothingToSharedSendsThoughDisksAreShort` | 28 of 40 |
| `TestAQuietTopicLosesNothingToABusyOneThoughDisksAreShort` | 12 of 31 in one lane |
| `TestNeedlesslySmallCommitsPushOutNoEventThoughDisksAreShort` | 23 of 30 large ones |

**An attempt that failed.** Those bytes never counted, and a topic with too many of them took no events instead. All three tests passed. But only new events match those bytes, so the wide topic was still held back after ten minutes, with most of its size unused and no group behind. Topics of 1 and 2 MiB also kept 4.2 and 2.9 MB on short disks, which failed the two tests of that bound. A stop of plain appends until the age has passed seemed worse than the early end of committed events, so it was undone.

**The fix.** Under the seventh rules those bytes never count, and [the member that adds more of them waits](../../decisions/short-disks.md). The three tests pass. Two others had demanded the loss. `TestOnShortDisksNoCommitPushesOutAnEvent` replaces `TestOnShortDisksACommitCountsOnlyForWhatItsEventsNeed`, and `TestOnShortDisksSharedSendsStopOnlyTheirOwnWriter` replaces the second half of `TestAQuietTopicLosesNothingToSendsThatItSharesWithABusyOne`. The bound on the disks is now that growth stops, which the tests in `core/state/short_disks_test.go` check for lists, hashes and commits. Each of those fails under the sixth rules' policy.

**Found by** the models that reviewed the third release.
