# A lane changed hands without end before a rejected offset

**How it showed.** A model that did not write the code read that `RejectEvent` takes an offset which has no event yet, though the command refuses one. In a test, a lane that was committed up to there changed hands 50 times in 100 blocks, and history kept each move.

**Cause.** The group asked for a lane as soon as it was committed up to a rejected offset. It could pass nothing there, so it granted the lane again.

**Fix.** It asks only once the event exists.

**Test.** `TestALaneRestsWhileItsRejectedEventIsYetToCome`.
