# A recovery from an older backup brought revoked keys back

This is row D21 of the list of known faults.

**How it showed.** A key was revoked after the last backup, and every disk was lost. After the recovery it worked again, until its member repeated the revocation.

**Cause.** A recovery keeps every block that a heard broker has executed, and so its revocations. Nothing else had a record of them.

**Fix.** Admins note what they revoke beside their certificates. From version 6 of the rules, each signature of a plan covers its member's last 128 numbers, and the opening revokes those that the kept state lacks. Brokers pass the signatures on in their seals, so an admin that hands out different sets cannot split their votes.

**Not chosen.** An exported file lists revocations too, but nothing signs that list, so a plan's author could have ended any member's keys.

**Tests.** `TestARecoveryFromAnOlderBackupKeepsItsSignersRevocations`.

**Cost.** Each number that is kept in this way adds 18 bytes to every proof of that era.

**Still open.** A participant, and a member that does not sign, must repeat its lost revocations. `TestARecoveryKeepsARevocationThatNoSignerHasNoted` is marked.

The reading key that replaced a revoked reader's is still lost with its block, until the member runs `cert reading-keys`. The manual and `recover apply` now say so, and `TestARecoveryKeepsAPublishedReadingKeyThatReplacedARevokedReaders` is marked. An independent tester of this fix (a model) found that.

**Found by** a model that compared the manual's pages.
