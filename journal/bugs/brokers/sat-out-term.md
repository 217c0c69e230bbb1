# Patience kept a term that a restarted broker sat out

**How it showed.** Simulator seed 9300660, at `43a58c1f`, decided no block for a minute. Four voters with one liar had been through many kills, and then a follower restarted.

**Cause.** A broker that trusts its log [sits out the term](../../decisions/covered-writes.md) of its last decision, and complains of it. The liar did not vote, so no quorum was left in that term. It takes f+1 complaints to end one, and a leader makes none. The other follower had seen dozens of terms fail, so its [patience](quick-non-voters.md) was at a minute. Patience is for votes that are slow, and this one was never to come.

**Fix.** A follower leaves patience out of its timeout if a peer has complained of the term, and began to vote within the heights that a decision covers. The end of that term earns no patience. No message changes, so the restarted broker may be of an earlier release.

A liar can act in just the same way, and could so keep every term too short for a slow honest broker. So a follower does this for each peer at most once a height, and once in 20 s after the first three.

**Tests.** `TestPatienceDoesNotKeepATermThatARestartedBrokerSitsOut` stalled for 60.0 s before, and does for 0.56 s now. `TestLiarsThatClaimToHaveRestartedCannotKeepEveryTermTooShort` decides no block in three minutes without the bound, which is the planted bug `patience-waived-without-end`. The seed passes, but its run now differs from its sixteenth second, so it proves little.

**Cost.** A broker that restarts four times within a minute, beside f liars and after many failed terms, can still stop the cluster for up to 20 s. `TestPatienceKeepsNoTermHoweverOftenABrokerRestarts` is marked for that. Beside a slow honest broker, liars that claim to restart get more changes of leader. In one simulated run of three minutes, without the spare two, there were 97 in place of 16, and 15% fewer blocks.

**Rejected, by reasoning.**

- To have a leader resign when its height stalls and one follower has complained. Liars always complain, so patience would count for nothing.
- To heed the complaint only in a height's first round. The term that is sat out comes from certificates, and can be later than the block's.
- To lower patience's ceiling. That only shortens the stall, and the slowest disks need it.

**Found by** a model that did not write the code, in [the check of the promises](../../promise-check.md).
