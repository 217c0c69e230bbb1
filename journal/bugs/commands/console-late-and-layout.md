# The console had its own idea of late, and misleading controls

**How it showed.** It called lanes late after 5 s, where the commands go by the stall age. Its Pause button left old data in colour, and read like a paused group. A long group name overflowed a phone's page, and the links to the next lane moved under the mouse.

**Cause.** The 5 s were meant to show a patient group's trouble early. The panel took its height, and the links their places, from their text.

**Fix.** A lane is late from the stall age, and its panel gives any shorter wait. The button says "Freeze page", and turns the page grey. Names wrap, and the panel and its links have fixed places.

**Tests.** `TestTheLayoutHoldsStillAndFitsAPhoneInABrowser` failed before. `TestALateGroupIsNamedFromItsStallAgeOnThoughItIsNotWatched` replaces a test that required the 5 s, and two others that relied on them now have short stall ages.

**Cost.** A group with a long stall age is named later.

**Found by** an independent tester of the operator's tools (a model), on real processes.
