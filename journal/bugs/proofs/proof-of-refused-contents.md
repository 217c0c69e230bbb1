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

## Other ways, and what remains

A hostile reader in league with the writer can still sign for such a key, under its own name. So can any member, if the cluster file is older than the topic and so does not list its readers. Closing that would take a proof of how the key was derived that hides the secret.

## A second try at breaking it

It found that any certificate of a reading member could sign for a key, such as a producer's or a relay's, which has no reading key. A writer that had stolen one could pass off its contents as opened by that member. The certificate must now have the reader's role and be allowed the topic, as `Prove` itself requires. `TestOnlyACertificateThatMayReadTheTopicSpeaksForAReader` shows it. This needs no vote.

## What is open

Row S2 of the list of known faults gathers what `verify` cannot know offline. It takes the word of a reader in league with the writer. It goes by the file's readers, or by none for a topic that is newer than the file, and sees no later revocation and no ban. The marked `TestOnlyAReaderSpeaksForATopicThatIsNewerThanTheFile` shows one of these. Each takes a writer and a second member, whom the finding names.

Brokers could attest that the discloser was a reader when the proof was made. That was weighed and not built. It helps only if every proof without it becomes a mere claim, which would devalue all saved proofs of private events, and a true reader in league with the writer could still do the same.

**Found by** the models that reviewed the third release.
