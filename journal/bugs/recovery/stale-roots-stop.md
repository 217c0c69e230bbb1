# Roots under replaced keys stopped honest brokers

**How it showed.** Three members were hostile one after another, and each had its key replaced before the next. Each had claimed a false root for one future height. At that height honest brokers stopped as diverged.

**Cause.** A claim was kept by its broker's number, whatever became of the key that signed it.

**Fix.** A broker forgets a peer's claims of roots and checkpoints when that peer's key changes, and all claims when it executes a recovery. It ignores a report whose key was replaced on its way to execution, and a claim for a lower height replaces one for a higher. This is outside execution's results.

**Test.** `TestRootsUnderReplacedKeysStopNoBroker`. Its restarted brokers now have certificates for their new keys, without which they are no longer admitted.

**Cost.** None is known. Speed was not measured.

## A root of a given-up history stopped honest brokers

**How it showed.** In a second, independent try at breaking the fix, an honest broker that a recovery had left out started on its old folder. Its first report reached the others before it learnt that it must stop. When two liars later named false roots, honest brokers stopped as diverged.

**Cause.** Claims were dropped when the recovery was executed, but one of the old history that came afterwards counted, and for good.

**Fix.** Execution ignores a report that is dated before the last recovery, as blocks do. Only the fourth rules date a recovery, so this holds for recoveries after the vote. Under any rules, each ping now names the term of its sender's last block, and a hash that differs counts only from a peer that has passed this broker's last recovery. After a start or a jump, none counts until a block has been executed. An earlier release names no term, so after a recovery its hashes can make a checkpoint stable, but cannot show that a broker has diverged. Speed was not measured.

**Test.** `TestARootOfAGivenUpHistoryStopsNoBroker`. Its case `before` covers the first fix, and `after, under a later term` fails unless a report's date is checked. `TestARootOfAGivenUpHistoryStopsNoBrokerUnderTheThirdRules` covers the earlier rules.

**Found by** the models that reviewed the third release.
