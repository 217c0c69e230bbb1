# A recovery put the fifth rules in force, and its plan did not say so

**How it showed.** A cluster under the fourth rules recovered on new brokers. Its workers of the fourth release stopped, and no broker could go back.

**Cause.** An era needs the fifth rules, so an opening brings them. Neither the plan nor the manual said that.

**Fix.** Both say it, so the quorum that signs a plan has agreed to it. No recovery brings later rules unless a vote for them is proved.

**Tests.** `TestAPlanSaysThatItMayRaiseTheRules`, and `TestAnOpeningClosesStreamsRaisesIdsAndBringsTheLatestRules`.

**Cost.** The plan may say it of a cluster that has voted already, since a chain need not show that vote.

## An argument that no fix can exist for the raise itself

`TestARecoveryLeavesTheFourthRulesInForce` is marked. The fourth rules are released, and nothing that is signed under them names an era. A recovery that kept them would let signatures of lost blocks count again, and could not go back below a decided block, which are [the faults that eras ended](../../decisions/eras.md#the-problem). A stopped cluster can hold no vote, so to refuse or wait for one leaves it stopped for good. The plan takes the admins of a quorum, as a vote does.

An independent reviewer (a model) broke this: on paper, a recovery that gives up no block needs no era to void signatures, and one that does could void them by replacing the brokers' keys, at the cost of a new cluster file for each client. So it is open.

**Found by** an independent tester of earlier leads (a model), on real processes.
