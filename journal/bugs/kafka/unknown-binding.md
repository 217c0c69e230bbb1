# confluent-kafka-go had new records refused after one expired

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. A client's name no longer decides which records are taken for copies.

**How it showed.** An outage outlasted one record's timeout, so confluent-kafka-go 2.3.0 began a new epoch. All 40 of its next records were refused, in a topic that had been trimmed or that the gateway might not read. No release had this fault.

**Cause.** A fix had made the gateway [assume less of clients that it does not know](limits-of-the-look.md). It knew librdkafka by that word in a client's name or version, and this binding gives it in neither.

**Fix.** A name that begins with `confluent-kafka` counts too.

**Test.** `TestABindingOfLibrdkafkaThatGivesOnlyItsOwnNameIsKnown`.

**Cost.** None.

**Found by** a tester, a model that did not write the code, on real processes.
