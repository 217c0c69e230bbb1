# A recovery keeps a member whose admission it gives up

This is part of row R9 of the list of known faults. It is open, and no fix was tried.

**How it showed.** After a recovery from a backup that was older than an admission, the newcomer was still a voter and a reader.

**Cause.** An opening takes the roster from the newest configuration, on purpose, and the manual says so. The newcomer's right to read open topics comes with it.

**Test.** `TestARecoveryThatGivesUpAnAdmissionLeavesTheNewcomerNoRightToRead` is marked. It checks the right to read, and not the vote.
