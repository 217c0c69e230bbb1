# Another member's archiver could hide events from a search

**How it showed.** By reading. Brokers attest the steps, but only the archiver signs for the indexes. A search by key or header skipped each step that an index ruled out, whichever member had signed it. The manual only advised `--archived-by`.

**Fix.** An index is used only if its signer is the profile's member, or the one that `--archived-by` names. Any other search reads every step, and the command says so.

**The same mistake elsewhere.** The signer also says where the archive starts, so it could hide the oldest events from a read with no start. Unless the signer is trusted, such a read now demands that the archive start as early as any listed member's must, as `verify` does.

A proof at first still found commits by any index, since a proof never claims that no commit exists. But whoever makes it was then robbed of the commit, with exit code 0, and a hostile archiver has good reason to hide its own member's. So unless the signer is trusted, a proof reads the records of every later step. That is slow in a long archive, and fails at a later step that is missing. `TestASignerThatIsNotTrustedHidesNoCommitFromAProof` fails without this.

**Cost.** A reader with no profile must name the signer to search or prove quickly, or to read the whole of an archive that was listed later than another.

**Tests.** `TestASignerThatIsNotTrustedHidesNoEvent` plays both lies, and shows that each works on a reader that trusts the signer. `TestAReadOfAnArchiveNeedsAnEndAndUsesOnlyATrustedIndex` has who is trusted.
