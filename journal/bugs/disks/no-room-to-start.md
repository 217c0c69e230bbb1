# A broker with no room for a start ended

**How it showed.** A broker on an empty folder with no inode left exited with `no space left on device`. With one more inode it waited.

**Cause.** A start must mark and label a new folder, and any error of a start was fatal.

**Fix.** A broker or store that finds no room for a start logs that, stays alive, and tries again each second. A failed sync still ends it. That covers [a full disk that copies on write](full-snapshot-start.md) too.

**Test.** `TestABrokerWithNoRoomToStartWaitsForSome` failed before, and the first case passes on real processes.

**Cost.** None. No attempt failed.

**Found by** an independent tester of the known leads (a model), on real processes.
