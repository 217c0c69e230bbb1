# Quick brokers that did not vote kept every term too short

**How it showed.** Beside two brokers that answered pings and cast no vote, one slow honest disk meant that no block was ever decided. One dead and one wiped broker did the same.

**Cause.** Limits followed the pings of the (2f+1)-th fastest broker, whether or not the faster ones voted, and complaints could stretch them only elevenfold, for two seconds a step.

**Fix.** Each term that ends while its leader is in reach counts as a failure, and each failure past the f-th doubles all limits, up to a minute. One failure is forgotten for each 20 s in which blocks are decided, or each 2 s if they are quick. So f hostile leaders earn no patience, and one that inherits some cannot keep it. It is outside execution.

**Tests.** `TestQuickLiarsCannotKeepEveryTermTooShortForASlowBroker`, `TestASlowBrokerMakesUpAQuorumBesideQuickOnesThatDoNotVote` and `TestLeadersSettleBesideQuickBrokersThatDoNotVote`.

**Cost.** After a run of failed terms, a leader that hangs is replaced later. While such liars stay, the leader changes about once in 20 s, when the shorter limit is tried again. Speed was not measured.

**Rejected, by reasoning.** To rank only brokers that were lately seen to vote would let a hostile leader starve f honest followers of blocks, and so hand the rank, and with it the limit, to the liars. To forget all failures at each decision would make every block cost f+1 terms.

**In the simulator.** Some seeds end with a slow disk beside f brokers whose votes are lost. One of them failed with the planted bug `patience-never-grows`, and passed without it.

## Liars set the limits while an honest broker waited to rejoin

**How it showed.** A second, independent try at breaking the fix restarted one honest broker beside two liars that claimed the slowest disks. The liar that led decided a block every 400 ms, left the rejoin out, and was not replaced. Simulator seed 6282 of an earlier commit, in which three restarted brokers waited 90 s to vote, had the same cause: it passed once they ranked every peer.

**Cause.** The first fix left brokers that say they do not vote out of the ranking. With one honest broker left out, the (2f+1)-th fastest was a liar, who made the limit 30 s. That is longer than a request lives.

**Fix.** Every peer is ranked again, and patience alone makes up for quick brokers that do not vote. The tests above pass unchanged. `TestLiarsCannotSetTheLimitsWhileAnHonestBrokerWaitsToRejoin` failed before.

## A hostile leader inherited the patience of an outage

**How it showed.** While an honest broker was down, f liars failed term after term, and so raised patience to its most. After an outage of 139 s, a liar that left a second between blocks led for 142 s.

**Fix.** A broker remembers who was not voting at each failure. When a block is decided and one of those votes again, the failures that it missed are forgotten. A slow honest broker that never left keeps its patience. Each broker's return counts at most once a minute, so liars that come and go cannot keep every term too short.

**Test.** `TestALeaderInheritsNoSlownessFromAnOutage`.

**Cost.** Beside a slow honest broker, each liar can make patience grow afresh once a minute. If one broker's outages end less than a minute apart, the second is forgotten only when that minute is over.

**Found by** the models that reviewed the third release.
