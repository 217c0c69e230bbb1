# Roots under replaced keys stopped honest brokers

**How it showed.** Three members were hostile one after another, and each had its key replaced before the next. Each had claimed a false root for one future height. At that height honest brokers stopped as diverged.

**Cause.** A claim was kept by its broker's number, whatever became of the key that signed it.

**Fix.** A broker forgets a peer's claims of roots and checkpoints when that peer's key changes, and all claims when it executes a recovery. It ignores a report whose key was replaced on its way to execution, and a claim for a lower height replaces one for a higher. This is outside execution's results.

**Test.** `TestRootsUnderReplacedKeysStopNoBroker`. Its restarted brokers now have certificates for their new keys, without which they are no longer admitted. No test covers the case of a recovery.

**Cost.** None is known. Speed was not measured.
