# A later owner was given a rejected event when it sought back

An independent tester of clients (a model) found it on real processes.

**How it showed.** A program that followed the recipe for a shared database met the gap that a vote had left, sought back, and settled the rejected payment.

**The cause.** A grant tells only of the next rejection ahead, and a plain reader serves offsets below the group's.

**The fix.** Such an answer stops short of any event that the members have rejected for the group, and a fetch of it gets `TOPIC_AUTHORIZATION_FAILED`. The configuration lists only 64, so once it has that many the gateway reads the ledger too.

**An option that lost, on paper.** A record with no value in its place would let another group's consumer of the same caller commit past the event.

**Test.** `TestALaterOwnerThatGoesBackIsNotGivenARejectedEvent` failed before, and the finder's script passes.

**Cost.** Each seek below the group's offset waits for one more answer of the cluster's. A reader of the consumer's own caller is refused that event too.
