# A plan misjudged seats that nobody holds

**How it showed.** After a member had left, `recover plan` listed a nameless broker as not heard, and `apply` counted it among those that refused. After an expulsion, the plan also understated the risk. With two whole brokers of four seats, it said that no block is given up, and that those two might let the third rejoin.

**Cause.** The output went through every seat. The risk left out the empty one, whose member may have decided blocks that the whole brokers missed.

**Fix.** Only held seats are listed, and an empty one counts as unheard in the risk. `apply` no longer counts a candidate among the brokers that vote in the new era, and `sign` skips a profile's approvers that have left.

**Test.** The script `recover-empty-seat`.

**Cost.** Long after an expulsion, the warning is more cautious than it need be.

**Found by** a model that did not write the code, on real processes.
