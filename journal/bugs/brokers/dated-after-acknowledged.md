# An event that was acknowledged before a time fell after its cut

**How it showed.** With all brokers on one clock, `reads-agree.txtar` took a time 1 to 2 ms after a send's acknowledgement. A read up to that time's cut lacked that one event. It happened once, under the race detector on a busy machine.

**Cause.** Block time goes on by the step between two blocks' stopwatch readings. Brokers' stopwatches differ after a restart or a pause. If one block's reading comes from a late stopwatch and the next one's from an early one, the step is longer than the time that passed, and the block is dated in the future. The correction did not see it, since it takes a report with a late stopwatch for an old one.

**Fix.** Under the sixth rules, a block's date moves back as well as forward to what f+1 calendars have reached, within a second. It never falls below the last block's.

**Wrong turns.** I first blamed [the fix for early dates](dated-before-sent.md), which never goes past a calendar. I also left a second of margin in the model of reads, which hid the bug. That margin is gone.

**Test.** `TestWithRightClocksABlockIsDatedWhenItsReportsWereMade` fails without the fix, at its second case.

**Cost.** Clocks that are slow or lying at all but f of a block's reporters can date events up to a second early.

**Found by** the test that all ways of reading agree.
