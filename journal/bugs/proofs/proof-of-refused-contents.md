# A writer could prove contents that no reader could open

## How it showed

A writer put a sound envelope around contents under a key of its own. Every reader refused the event, and a proof with that key showed it as any other.

## Cause

A proof shows that a key opens an event. That the key follows from the envelope can be checked only with the secret of the writer's whole session.

## Fix

The prover signs the event's digest, writer and key. `Verify` fills in the contents only if the signer is not the writer's member, is not revoked, and reads the topic. Otherwise they are in `Claimed`, and `Err` is set. The signer is always named.

## Tests

`TestAWriterCannotProveContentsThatNoReaderCouldOpen` and `TestOnlyAnotherReadersWordMakesContentsMoreThanAClaim`.

## Cost

A proof of a private event grows by a certificate and a signature, and older builds ask for an upgrade to read it. Older proofs, and a writer's own, show a claim. It needs no vote.

## A second try at breaking it

It found that any certificate of a reading member could sign for a key, such as a producer's or a relay's, which has no reading key. A writer that had stolen one could pass off its contents as opened by that member. The certificate must now have the reader's role and be allowed the topic, as `Prove` itself requires. `TestOnlyACertificateThatMayReadTheTopicSpeaksForAReader` shows it. This needs no vote.

## A reader in league with the writer

Two hostile members of seven could still pass off such contents. `verify` also went by its file's readers, which are wrong for a topic that is newer, changed or made again, and it knew no revocation or ban.

From version 6 of the rules:

- Contents are believed only if the signers and the writer are f+1 voters, or include every reader. In the first case one of them is honest. In the second, every reader has the contents, so nobody can have found anything else. `prove --renew` adds a reader's signature to a claim.
- A proof has the brokers' signed list of the event's readers. A saved proof lacks it, and so counts only by voters, until it is renewed. At first that failed after a recovery, as an independent tester of this fix (a model) found. The list may now be of any later era that kept the event (`TestASavedClaimIsBelievedOnceItIsRenewedAfterARecovery`).
- An export lists revocations and bans. Nothing signs that list, since it can only turn contents into a claim.

The tests are `TestAWriterAndOneReaderAreNotBelievedAgainstAnotherReader`, `TestOnlyAReaderSpeaksForATopicThatIsNewerThanTheFile` and `TestANewExportTakesNoWordOfARevokedOrBannedReader`.

A proof takes one more query and page. Where f is 2 or more, or the writer is a participant, a topic with several other readers needs more than one of them, and saved proofs show claims until they are renewed. A proof of how the key was derived would need nobody's word, but takes public-key work for every event.

**Found by** the models that reviewed the third release.
