# A cap is passed while producers come back to their relay

**Caps were taken out before any release,** and this bug and its test went with them.

**How it showed.** Three producers under a cap of 200 KiB/s sent 242 to 298 for up to 20 s after their relay had restarted. [The check of the promises](../../promise-check.md) found it.

**Cause.** A relay divides a cap among the producers that it sees, and one at another member's relay keeps to the part that it was last told. After a restart they come back at different times. So the first get the whole cap between them, while the rest still use their parts elsewhere. In the simulator, four producers under 512 KiB/s sent 736, 768 and 704 in three spans of 4 s. With n producers that were all sending, the sum stays under twice the cap.

**Still open.** No event is lost or refused, and it ends when the last producer is back. These fixes were weighed, and none was built.

- A producer that comes back could keep to its old part for a time. But another may avoid the relay for anything from 4 s to five minutes, so that time would be a guess.
- A capped producer could come back without waiting. It would then keep going back to a relay that greets it and fails it.
- A producer that is away could keep a connection to its own relay, and be counted there. That is exact once all have found the new relay, but needs a new message.

**Test.** `TestACapHoldsWhileProducersComeBackToARestartedRelay` is marked.
