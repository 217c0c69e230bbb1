# Two releases signed different roots under the first rules

**How it showed.** Under the first rules, a proposal named stores, and somebody listed the proposals. The third release put the stores in the result, and the second had dropped them as it decoded.

**Cause.** The list showed a proposal as it was sent, and not as the rules in force read it.

**Fix.** It is listed as those rules read it. No vote is needed.

**Test.** `TestUnderTheFirstRulesNoResultHasAFieldThatTheSecondReleaseDrops`.

**Cost.** The two releases disagree here, so this build can match only one. It matches the second. Under the first rules, such a proposal and list still part it from brokers of the third release.

A second, independent reading found that the second and later rules refuse such a proposal, so only a cluster that still follows the first is exposed. There any one admin can make it, with stores, a reading key, a former CA or a group that allows skips. Such a cluster should raise its rules with the third release before it installs this one.

**Found by** the models that reviewed the third release.
