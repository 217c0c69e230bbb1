# A writer could encrypt for former readers

## How it showed

A writer named the version from before a reader was added. Two readers saw the payment, and the third skipped it. A late honest event was likewise appended for a removed reader, or in the clear.

## Cause

Brokers accepted an event whatever version it named, and a reader cannot tell a hostile writer from a late one.

## Fix

Under the fourth rules a batch's signed header names a version, in 23 spare bits beside the cursor's length. A batch that has an event for an earlier version does not parse, so a voter with stores needs only the header. Execution turns a batch back if a topic's readers or keys have changed since its version. That uses up its sequence, so no relay can bring it in later. Batches that were sealed before the producer knew of that are turned back too, which keeps the order.

The producer then describes the cluster, opens its own events, encrypts them again and sends them under new sequences. A batch in the clear names no version until one has been turned back, so a topic whose readers never changed sees nothing new. Before the vote, servers refuse a batch that names a version, since older builds cannot read it.

## Tests

`TestAWriterCannotHaveAGroupSkipAPaymentThatAReaderSees`, `TestSendsForFormerReadersAreEncryptedAgainInOrder`, `TestABatchForFormerReadersIsTurnedBackWithAllOnItsHeels` and `TestABatchCannotNameLaterReadersThanItsEventsDo`. The simulator checks that no event is appended for readers that its writer knew to be former ones, and has the planted bug `former-readers-are-accepted`.

## Cost

The batch format, a session's snapshot and the facts in a proof each gain a field. A send that is turned back takes a description and a second trip, and so does each session's first send to an open topic that was once private. A server that has not yet heard of the vote drops the connection that brings such a batch. Speed was not measured.

## Other ways, and what remains

Three other designs were weighed and not built. Readers could compare an event's time with the change's, but a prompt reader has not heard of the change, so readers would disagree. Manifests could carry each event's version, but those from before an upgrade would make voters with and without stores disagree. Ending the session at each change would show through `Producer.Session` and fence named producers.

Events in the clear took [a fix of their own](clear-event-in-private-topic.md). The bytes of a batch that was turned back stay on the disks until retention removes them.

## A second try at breaking it

It covered sends to two topics at once with cursors, a relay killed at five points of the turning back, with and without stores (`TestSendsThatAreTurnedBackKeepTheirOrderAndCursorAcrossRelays`), sends under way at the vote (`TestAPrivateSendThatIsUnderWayAtTheVoteIsAppendedOnce`), and a restarted broker in a block that changes the readers again (`TestBrokersAgreeOnAStaleBatchInTheBlockThatChangesItsReadersAgain`). Those held. It found that [a recovery could hang the producer](../recovery/turned-back-and-given-up.md).

**Found by** the models that reviewed the third release.
