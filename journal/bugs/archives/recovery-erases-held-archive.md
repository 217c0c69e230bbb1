# A recovery that gave up a longer archive_age erased an archive

**How it showed.** Members raised `archive_age`, and recovered from a backup that was older than that vote. The archiver deleted every step within two seconds, before anyone could repeat the vote.

**Cause.** It went by the configuration in force.

**Fix.** A head notes the last age that its archiver saw. If that is shorter after a recovery, the longer one holds until a vote changes the age.

**Tests.** `TestAnArchiveKeepsALongerAgeThatARecoveryGaveUpUntilTheNextVoteOnIt`.

**Cost.** Members who do want the shorter age must vote for one again. An archiver that never ran under the longer one cannot know of it.

**Found by** an independent tester of upgrades (a model), on real processes.

An independent tester of the fix (a model) found that a second recovery, to yet another age, passed for a vote. A change now counts only between recoveries, and the test has both.

The same tester deleted the head, as the manual advises for a damaged one, and the longer age went with it. A head that holds one now has a spare.
