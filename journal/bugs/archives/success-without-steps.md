# An archive without its steps answered with success

**How it showed.** An archive with no step gave no events and no error for a span that had had 300. `run --until-end` ended well with 19 of 24 lost steps still missing. An emptied archive of an idle topic had its archiver wait for ever in silence.

**Cause.** Only a step could say where the archive starts, and a run's end did not look at the loss that its head named.

**Fix.** Such a read fails with `ErrTrimmed`, unless the topic has had no event. A head whose steps have all expired keeps the last one's front, and so knows where the lanes stand. A run ends only once every step is back, and one that can get none says what to do. Our first version also refused a topic that had never had an event, which a tester of the fix found.

**Tests.** `TestAnArchiveWithNoStepDoesNotSayThatThereWereNoEvents`, `TestARunEndsOnlyOnceAllLostStepsAreBack` and `TestAnEmptiedArchiveOfAnIdleTopicSaysWhatItLacks`.

**Cost.** Until its first step, an archive of a topic with earlier events cannot be described or read by the commands.

**Found by** an independent tester of archives (a model).
