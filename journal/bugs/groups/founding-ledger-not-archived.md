# A founding group's ledger never reached into the archive

**How it showed.** The ledger, moves and traces of a group from the founding file were refused as no longer kept, though brokers could read them in an archive.

**Cause.** Such a group has the id 0, as groups of the first rules do, and the search left out archives for all of those.

**Fix.** The search begins after the last earlier group of the name, whatever the id.

**Tests.** `TestAFoundingGroupsLedgerReachesIntoTheArchive` fails without the fix, and the tester's case passes.

**Cost.** None.

**Found by** an independent tester of archives (a model), on real processes.
