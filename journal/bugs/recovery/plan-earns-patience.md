# After a recovery, a leader could hold up the cluster for a minute

**How it showed.** In the simulator, four running brokers took a plan, and the new era's first block then got no votes. The followers waited 60 s before they replaced the leader.

**Cause.** A broker that has taken a plan resigns the lead while its peers still seem to vote. All did so in turn, and 86 terms passed in 65 ms. Each counted as a term that had been too short, so the followers' patience rose to its limit.

**Fix.** A term that ends while a broker is sealed earns no patience there, since that broker has timed nothing.

**Test.** `TestTakingAPlanEarnsTheNextLeaderNoPatience` failed before.

**Cost.** None.

**Found by** a model, in the control run of an attempt at [the lone pledge](lone-pledge.md).
