# Incomplete archives passed `verify`

Both came with [the fix for sound archives that failed it](sound-archives-failed-verify.md#after-an-unlisting-or-a-recovery-that-gave-up-the-topic), and were in no release.

## An unlisting excused everything before it

**How it showed.** An archiver stopped, the topic took more events, and members voted the archive off the list. After one more run of the archiver, `verify --through` passed for any time, even one at which the archive had owed those events. An old copy of the bucket would have passed in the same way.

**Cause.** The brokers said only that the member was not listed now.

**Fix.** They also say when each member was taken off the list, from the history of votes. The unlisting counts only for times after it, and only if the head reaches to within five minutes of it. No archiver gets the step that is open then, so the head cannot reach it exactly. An archive that was further behind keeps failing `--through`, since it lacks events that it owed.

**Test.** `TestAnUnlistingExcusesNothingThatAnArchiveOwed` failed first.

## An archiver could pass off kept steps as given up

**How it showed.** After a recovery, a head from before it passed without its first step, if its archiver had put a great height in its origin.

**Cause.** Whether a recovery had given up all steps went by that origin, which no broker attests. The archive's start was then not checked.

**Fix.** The start is always checked, and the oldest step must itself have been given up.

**Test.** `TestAnArchiverCannotPassOffKeptStepsAsGivenUp` failed first.

**Found by** a model that did not write the code.
