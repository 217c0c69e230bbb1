# Five planted bugs could not be judged (two are open)

**How it showed.** At 8a5b2a5d, `TestPlantedBugs` with `-planted 3000` failed for five bugs. Only `.ci/long` runs it so.

**Cause.** `old-build-executes-new-rules`, `upgrade-waits-for-too-few` and `any-broker-can-block-an-upgrade` needed a plan that began with `rules 4`, and none of the 3,000 seeds drew one. So nothing showed that the simulator would catch them.

For `full-link-states-no-speed` and `hung-calls-leave-the-speed`, the search stopped at seed 2055. That breaks `lanes-on-time` without them too, probably by [an open bug](../groups/sweep-trickles.md).

**The fix.** The first three now ask for `rules 6`, from which seeds upgrade. Seeds 48, 208 and 48 catch them. The other two wait for that open bug.

**Found by** [the check of the promises](../../promise-check.md#the-whole-check), by a model that did not write the code.
