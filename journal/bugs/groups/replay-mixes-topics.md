# A replay gave one topic's events as another's

**How it showed.** With default settings and no fault, an own group of `orders` and `cancels` got all 20,000 cancels as its orders, and committed them. Its lag was 0, and `status` showed no problem.

**Cause.** A feed keeps subscriptions by strand, and `replay.fetch` looked them up by the lane's number. The two are equal in a group's first topic, and both were `uint32`. So a stretch of a later topic went to the first topic's subscription. Nothing after that compared lanes. A running hash is not seeded with its lane, and a client takes the hash before its first event from its sources, so f+1 brokers with the same mistake were believed.

**Fix.**

- The look-up goes by strand, and a replay lists its wants in the order of their lanes, as the voter requires.
- `wire.Strand` is a type of its own, in the feed, the fetcher, the worker and the group's state. The compiler found no other mix-up in the product, and one in a test's helper. Where a lane's number rightly stands for its first strand, the code now says so.
- A source checks the lane of the first event that it takes from each run. If that is another's, it signs nothing, logs an error and reads the lane again. It goes by the event, which its producer signed, since a spool labels a run with whatever lane was asked for.
- A client refuses a part with any event of another lane, so it is safe from brokers that have yet to be upgraded.

**Cost.** One comparison for each event at a client, of bytes that it has just parsed, and one for each run at a source.

**What it leaves.** The fields on the wire are still `uint32`, and are called `lane`. Each such message has a `Strand` method. Kafka's consumers keep strands as `int32`, between two functions that convert.

**Tests.** `TestAReplayKeepsAnOwnGroupsTopicsApart`, `TestEventsThatWereReadForAnotherLaneAreNeverSigned` and `TestEventsOfAnotherLaneAreRefusedUnderAnySignature`. Each fails without its part of the fix.

**Found by** a model that read the code, and shown on real processes by another.
