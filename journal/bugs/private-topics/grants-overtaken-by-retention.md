# A first limited certificate failed on a busy topic

**How it showed.** On a busy private topic that was at its size, `cert issue --topics` and `cert reading-keys` failed with "no longer kept". The holder got nothing that opens the kept events.

**Cause.** [An earlier fix](limited-holder-and-earlier-events.md) reads those events from the oldest on, and gave up when retention overtook it.

**Fix.** The read fixes its ends first, and goes on from the new starts. A removed event needs no key.

**Test.** The script `limited-busy-topic`.

**Cost.** None.

**Found by** an independent tester that recorded clients' requests (a model), on real processes.
