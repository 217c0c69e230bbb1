# A recovery from an older backup brought revoked keys back

**How it showed.** A key was revoked after the last backup, and every disk was lost. After the recovery it worked again, until its member repeated the revocation.

**Cause.** A recovery keeps every block that a heard broker has executed, and so its revocations. Nothing else had a record of them.

**Fix.** Admins note what they revoke beside their certificates. From version 6 of the rules, each signature of a plan covers its member's last 128 numbers, and the opening revokes those that the kept state lacks. Brokers pass the signatures on in their seals, so an admin that hands out different sets cannot split their votes.

**Not chosen.** An exported file lists revocations too, but nothing signs that list, so a plan's author could have ended any member's keys.

**Tests.** `TestARecoveryFromAnOlderBackupKeepsItsSignersRevocations`.

**Cost.** Each number that is kept in this way adds 18 bytes to every proof of that era.

**What is left.** A participant, and a member that does not sign, must repeat its lost revocations. That is [a limit](../../decisions/limits.md#a-second-list), which `TestARecoveryKeepsARevocationThatNoSignerHasNoted` shows. `recover apply` said nothing of it, and now names every member whenever blocks may be lost. At first it left out those whose signatures had notes. An independent tester (a model) revoked one key from the member's folder and another from a second machine. The member went unnamed, and the second key appended again. No signature shows that its notes are all, so that guess was deleted. The script `recover-revoked-elsewhere` failed before.

## The revoked reader's keys

An independent tester of this fix (a model) found that the reading keys which replaced a revoked reader's were still lost with their block. That reader could open later events from a disk.

**Fix.** The member's CA signs a note of its reading key and of the version that published it, and the plan's signature covers the note. If the kept state is older, the opening makes that key the member's only one. No revoked holder has it, whether it was limited or not. An admin's thief cannot forge a note, and an old one loses to a later state or vote.

**Not chosen.** The topics' own keys could add 31 KB for each member to every proof. To refuse sends until the member had published again would let a hostile one stop a topic.

**Bugs in that fix.** An independent tester of it (a model) found two. A note no longer counted once its CA was retired, so it now counts under the kept state's CA too, unless the member's other keys were replaced. And `cert reading-keys` gave new keys to a holder whose revocation was lost, so it now heeds the folder's own record. That tester then lost a note from a CA that both came and went after the backup. So a new CA now signs the folder's note again, with its first certificate. A copy beside an admin's certificate in another folder is not renewed.

**Tests.** The script `recover-revoked-reader`, and `FuzzOnlyItsCANotesAMembersKey`.

**Cost.** The member's limited readers wait until it runs `cert reading-keys`, and miss nothing. A member that does not sign still loses the publication, and `TestARecoveryKeepsAPublishedReadingKeyThatReplacedARevokedReaders` is marked for that.

**Found by** a model that compared the manual's pages.
