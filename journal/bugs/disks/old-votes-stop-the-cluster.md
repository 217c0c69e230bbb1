# Damage to old votes at three of eight brokers stopped the cluster

**How it showed.** `tallylab sim --from 9502741 --log` breaks `progress` at 8a5b2a5d. It was one of 5,000 fresh seeds. The cluster had eight voters, two of which lied. At 3.54 s the fault `old-votes-rot` flipped a bit in the vote logs of five honest brokers, and cut all power. Three came back with logs that could not be trusted, and waited to rejoin. That is more than f, so nothing was decided after block 55. No other check broke.

**Cause.** Each frame of the vote log says from which frame on none may be missing, and a decision moves that past the frames whose heights it covers. With several heights in flight, that needs the frames at which the highest height rose, and the log kept those only in memory. The three brokers had voted up to height 59, and restarted. The decisions of 54 and 55 then freed nothing, so damage to a needless vote still set the mark.

**Fix.** The log finds those frames again as it opens.

**Tests.** `TestVotesAreNeededFromTheFirstAtAnyUndecidedHeight` now restarts before each frame, and fails without the fix. That seed passes with the fix on `44bb24ce`, where it replays. One case of `TestOnlyDamageFromTheLatestDecisionOnSetsTheMark` expected the mark for damage to a decision that a later frame repeats, which a log that had not restarted never set. It is now two cases, with and without the repeat.

**Cost.** None.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
