# A lost step stopped searches and expiry that did not need it

**How it showed.** One missing step that was past its age stopped the archive's expiry, its claims, and so the topic's retention. A search failed on any lost step that it probed.

**Cause.** Expiry read each step for its date, and the search gave up at the first fault.

**Fix.** A step's front also says where the one before it ended. So the search lets neighbours speak for a lost step, and expiry uses the search.

**Tests.** `TestLostStepsThatArePastTheirAgeStopNothing` and `TestAReadFailsOnlyOnALostStepThatItNeeds`.

**Cost.** None in a sound archive.

**Found by** an independent tester of archives (a model).
