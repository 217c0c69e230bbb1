# A command was told the wrong offset after an unreadable event

**How it showed.** With `consume --exec`, a batch that began with an unreadable event gave the command that event's offset as its first line's.

**Cause.** Without `--json` such an event has no line, but the command got the batch's first offset.

**Fix.** It gets the offset of the first event that has a line, and does not run where there is none. Only `--json` gives the offsets of later lines.

**An attempt that was undone.** The command ran once for each unbroken stretch of lines, so that it could count them. A second tester then sent 1,024 events, every other one unreadable. The 512 runs outlasted the lane's deadlines in every epoch, and the lane never moved on.

**Test.** `TestACommandRunsOnceForABatchAndIsToldItsFirstLinesOffset`.

**Cost.** None is known.

**Found by** a tester, a model that did not write the code.
