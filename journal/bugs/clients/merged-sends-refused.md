# A send was refused for the size of another, after a change of readers

**How it showed.** Two sends to a private topic were under way when it gained a reader. Each was within the limits for the new readers, but both failed with `ErrLimit`, and the producer's session ended. A small send also failed if the one after it had an event that no longer fitted.

**Cause.** The producer joins sends into a batch up to the limit of one, and encrypts a batch again as a whole. Each event then grows by 16 bytes for each new reader.

**Fix.** A send joins a batch only if that would be within the limits even when encrypted for every member. Otherwise it begins a new one.

**Test.** `TestASendIsNotRefusedForTheSizeOfOthersThatWereMadeAgainWithIt`.

**Cost.** A send of about 1 MiB or more, or of many thousands of events, no longer shares a batch with the sends before it, in any topic. The effect on speed was not measured.

**Found by** a tester, a model that did not write the code, as a lead. It was reproduced in the simulator.
