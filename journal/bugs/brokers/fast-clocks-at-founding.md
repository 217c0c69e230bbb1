# Clocks that were fast at the founding made cuts empty for hours

**How it showed.** Two of four clocks were 8 hours fast for a cluster's first 3 s. For the next 8 hours, `consume --until` gave nothing, and `group wait` succeeded with nothing committed.

**Cause.** A moment falls where block time first ran through it, and the first stretch of block time was taken to have no beginning.

**Fix.** Under the sixth rules the state keeps the first block's time. Once block time steps below that, the first block is listed as a step. An upgraded cluster works that time out from its elapsed time, unless it has been recovered or began under the first rules. There the wrong cuts of those hours stay.

**Tests.** `TestALookUpByTimeIgnoresClocksThatWereAheadAtTheFounding` fails without the fix, and the tester's case passes.

**Cost.** Snapshots gain one field.

**Found by** an independent tester of the core (a model), on real processes.
