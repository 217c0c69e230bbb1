# A poll of the ledger missed entries after a recovery

**How it showed.** A program polled a ledger from its last entry's height. A recovery gave that block up, the group committed new events at lower heights, and the poll passed them with no error.

**Cause.** A search checked for a recovery only within one call, and `FromHeight` names no era.

**Closed.** Entries now have [positions](../../decisions/ledger-positions.md), which replaced all that follows.

**The first fix.** A client remembers the era and height that each kind of search has reached. A `FromHeight` past an entry that it gave, and that was given up, is `ErrHistoryLost` until that search has been given an entry of the new era. So is a height that a recovered cluster has yet to reach.

**After a restart** the client remembers nothing, and a sound height looks just like one from the lost blocks. So it searches the heights between the recovery's cut and `FromHeight`, and refuses if it would skip an entry there. That alone would refuse each restart of a sound poller for ever. But the filter's `Since` applies to that search too, so a poller that gives its last entry's time is refused only for an entry that is later than that one, which it cannot have seen.

At first any earlier entry of the same search spared a height that check, so one look at an old entry hid the loss, as an independent tester of the fix (a model) showed. Now only a height among those that the search has given is spared, and with `Since` only the one that follows them. So a poller that gives no time is not told if its own client has already read past its place.

**Tests.** `TestAPollOfTheLedgerPassesNoEntryAtAHeightThatARecoveryUsedAgain` and `TestAPollerThatRestartsAcrossARecoveryPassesNoEntryOfTheLedger` fail without the fixes.

**Cost.** A lock for each entry. Two pollers with the same filter on one client count as one, so only the first to read again is sure to be told. On a cluster that was ever recovered, a new client's first poll takes one more search, and a sound poller that restarts is refused unless it gives `Since`.

**Found by** an independent tester of the core (a model), by reading.
