# An overtaken own group waited for ever once its topic listed an archive

**How it showed.** Retention overtook an own group, and its workers rightly stopped. The members then listed an archive, which began later. New workers waited with no error.

**Cause.** On a topic with archives, every offset counted as one that an archive might have.

**Fix.** Under the sixth rules, a group that is overtaken when the first archive is listed stays so. One whose oldest event has left the brokers and passed `archive_age` is overtaken too.

**Tests.** `TestAnOwnGroupIsOvertakenIfNoArchiveCanHaveItsEvents` fails without the fix, and the tester's case passes.

**Cost.** An own group that replays an archive must be made again if all archives are unlisted and listed again.

**Found by** an independent tester of the operator's tools (a model), on real processes.
