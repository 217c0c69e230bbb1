# Damage to old votes at three of eight brokers stopped the cluster (open)

**How it showed.** `tallylab sim --from 9502741 --log` breaks `progress` at 8a5b2a5d. It was one of 5,000 fresh seeds. The cluster had eight voters, two of which lied. At 3.54 s the fault `old-votes-rot` flipped a bit in the vote logs of five honest brokers, and cut all power. Three came back with logs that could not be trusted, and waited to rejoin. That is more than f, so nothing was decided after block 55. No other check broke.

**Cause.** It is not established. With more than f brokers marked, a stop is what the manual promises, and a recovery ends it. But this fault damages only votes that a checkpoint and a later decision have made needless, so no broker should have been marked. It struck twice within 1.4 s, and chose its second votes before it had damaged the first. The damage came 21 ms after the first blocks that followed an earlier power cut. Perhaps the fault goes by a checkpoint or a frame that is not yet synced, and so damages a vote that is still needed. Or the vote log is more wary than it need be.

**Why it is open.** It was found in the last check of the build, with no time to trace it further.

**Test.** It has none but that seed, which replays only on that commit.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
