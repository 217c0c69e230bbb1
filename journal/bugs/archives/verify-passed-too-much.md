# Verify passed a shorter archive, and an old one

**How it showed.** Without `--archived-by`, it passed an archive that a member who was listed later had signed in place of the owner's. Without `--through`, it passed a copy of any age.

**Cause.** Both checks were options.

**Fix.** An archive must reach to ten minutes ago unless `--through` says otherwise. Unless the flag or the profile names its signer, it must start as early as any listed member's.

**A wrong guess.** We took an idle cluster's checkpoints to stand still, and had brokers attest that a topic was quiet. Its test passed without it, so it went again.

**A revoked archiver's signature** still counted, since cluster files had no revocations. Exports now have them under the sixth rules, and reads, proofs and `verify` call such a head out of date. The script `archive-revoked-signer` shows it.

**Tests.** `TestAMemberThatWasListedLaterCannotSignAwayAnothersFirstSteps` and `TestVerifyPassesAnOldArchiveOnlyIfToldHowFarItMustReach`.

**Cost.** Scripts that verify old archives need `--through`, and those that verify a later member's need its name.

**Found by** a model that read the journal for admitted faults.
