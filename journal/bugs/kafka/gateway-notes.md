# The Kafka gateway could lose its note of a consumer

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md). The gateway keeps no notes any more.

**How it showed.** In tests only. A consumer that is missing from [the gateway's list](commit-without-epoch.md#a-consumer-that-sends-no-heartbeat-for-6-s) can be served a record with no epoch, and commit it.

**Causes.** Each new join took the place of one listed consumer with its client id and host. So a client that lost the answer and joined again took two places, and a join that failed on a full disk took one. Also, a gateway frees its port before it has finished stopping, so its last write could replace a file that its successor had already written.

**Fix.** A consumer that ends without ever having had an assignment gives the place back, or passes it to the join that followed it. A gateway locks its state until it has stopped. The next waits up to `--timeout` for that lock, and then refuses to start. At first it ignored SIGTERM meanwhile, and now that ends the wait.

**Tests.** Three cases of `TestReaderIsServedOnlyOnceEveryConsumerLikeItIsAccountedFor`, `TestSecondGatewayOfOneNameDoesNotShareItsState`, `TestGatewayThatWaitsForItsStateStopsWhenAsked` and the script `kafka`.

**Cost.** A gateway that is started while the last is still stopping is ready only once that has ended.

**Found by** a tester, a model that did not write the code, by reading it.
