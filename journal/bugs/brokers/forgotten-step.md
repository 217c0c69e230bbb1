# A read by time skipped events after many steps of the clocks

**How it showed.** On four brokers in one process, the clocks were put back 2 minutes and then stepped by an hour, each way in turn. A read from an early event's own date gave all 185 events after 32 steps, and none of 186 after the 33rd, with no error.

**Cause.** Only 32 steps were remembered, and the smallest was forgotten first. If that was a step back, a look-up searched dates that fall as though they rose.

**Fix.** Under the fourth rules only steps forward count towards the 32, and only they are forgotten. To forget one makes a look-up start early, never late. Any leader can cause a step forward by an outage, but a step back takes the clocks of f+1 honest brokers, so no liar can make the list grow.

**Tests.** `TestALookUpByTimeSkipsNothingAfterManyStepsOfTheClocks`, `TestALookUpOfAnyBlocksDateCoversItAfterAnySteps` and `TestStepsForwardAreBounded`.

**Cost.** A checkpoint grows by about 30 bytes for each time that the cluster's clocks are put back. The list is part of the agreed state, so the fix needs the vote for the fourth rules.

**What lost, on paper.** Merging two steps into one stretch of unknown dates keeps the list at 32, but needs a new format, and makes look-ups in that stretch start early.

**Found by** the model that was checking the journal against the tests.
