# An unlisted archive deleted what a group had yet to replay

**How it showed.** A member's archive was voted off a topic's list while a group replayed it. At `archive_age` its archiver deleted the steps, and the worker waited for ever.

**Cause.** Only the work on a listed topic asked whether a group needs archived events.

**Fix.** The work on an unlisted one asks too, if the topic has groups.

**Tests.** `TestAnUnlistedArchiveKeepsWhatAGroupHasYetToReplay`.

**Cost.** An archiver whose member may not describe the topic keeps its steps for as long as that has groups.

**Found by** an independent tester of upgrades (a model), on real processes.
