# A poll of the ledger missed entries after a recovery

**How it showed.** A program polled a ledger from its last entry's height. A recovery gave that block up, the group committed new events at lower heights, and the poll passed them with no error.

**Cause.** A search checked for a recovery only within one call, and `FromHeight` names no era.

**Fix.** A client remembers the era and height that each kind of search has reached. A `FromHeight` past an entry that it gave, and that was given up, is `ErrHistoryLost` until that search has been given an entry of the new era. So is a height that a recovered cluster has yet to reach. A program that was not running must otherwise compare its place with the log, as the manual says for offsets.

Refusing every height above a recovery's cut was rejected on paper, since each restart of a sound poller would then fail for ever.

**Test.** `TestAPollOfTheLedgerPassesNoEntryAtAHeightThatARecoveryUsedAgain` fails without the fix.

**Cost.** A lock for each entry. Two pollers with the same filter on one client count as one, so only the first to read again is sure to be told.

**Found by** an independent tester of the core (a model), by reading.
