# A debt could excuse a lane for ever

**How it showed.** A hostile worker asked for a trimmed event of a strand that its group had finished. Honest brokers stated a debt, and the lane never moved. [Another way](worker-fakes-debts.md) had the same effect.

**Cause.** Any strand's debt counted for the whole lane, and nothing bounded how long debts could excuse it.

**Fix.** Under the eighth rules a debt counts only for a strand that has an event to commit. And no excuse holds once a lane has fallen 16 stall ages behind while its lateness was not shared. See [the decision](../../decisions/notice.md).

**Tests.** `TestADebtOfAStrandWithNothingToCommitExcusesNoLane`, `TestFalseDebtsCostOnlyTime` and `TestDebtsToMostMembersExcuseThemForGood`.

**Cost.** A healthy worker whose sources keep it waiting for over 80 s, while most members keep up, loses those lanes and is held back.

**Found by** a tester, a model that did not write the code.
