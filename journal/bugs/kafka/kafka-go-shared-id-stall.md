# A kafka-go consumer with a shared client id got no events

**How it showed.** On a crowded machine, `TestKafkaGoWithOneClientIDKeepsEveryPromise` gave up after 90 s of waiting for events to reach each of three kafka-go consumers. It did not fail again in 37 runs under load, and two guesses at the cause were never shown.

**Making it come back.** Load was the wrong fault. With a sixth of the clients' writes delayed by up to 400 ms, the old gateway stalled in 2 of 70 runs. Each time the first consumer held two lanes with one event committed, and its readers were in kafka-go's loop of dialling again.

**Cause.** Three things met.

1. kafka-go's program can commit a record of the last generation just after the client has read the group's offsets for the next. The reader then starts below the committed offset, which the worker's stream has passed, so the gateway must open a reader for that connection.
2. To learn whose a connection was, the gateway answered its first fetch at once if that named a lane which another consumer with the same client id lacked. The new reader had nothing yet, so the answer was empty.
3. kafka-go takes an empty answer that comes early for a broken connection. It dialled again, and so every fetch was a first one.

The first step is inferred from the state at the stall. The second was then shown alone on the old gateway: six new connections in turn each got an empty answer after about 15 ms of a wait of a second.

**Fix.** [No connection is matched to a consumer](../../decisions/kafka-callers.md), so no fetch is cut short for that.

**Tests.** `TestConsumerThatHasGoneBackIsServedByTheFirstFetchOfANewConnection`, and the first test, which is no longer marked.

**Found by** a run of the whole suite.
