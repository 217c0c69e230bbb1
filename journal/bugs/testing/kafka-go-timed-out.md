# Two tests of kafka-go failed on a starved machine

**How it showed.** One run of CI failed `TestKafkaGoDefaultWriterFillsEachLaneInOrder` and `TestKafkaGoKeepsEachKeysOrderAcrossASplit` under the race detector. The same code had passed twice. In the first, the client gave up on a list of topics. In the second, 81 events were stored beyond those that were acknowledged, and a lane's first payments were stored twice.

**Cause.** The gateway's log shows the first: kafka-go allows 6 s for metadata. The second is inferred, and was not reproduced. Within kafka-go's timeout of 10 s the gateway answers that the request has timed out. kafka-go then sends the batch again, and cannot be idempotent, so both copies are stored. That test keeps no log of the gateway, so another cause of the retry, or a double by the gateway itself, is not excluded. The step of known bugs had just been moved to start sooner, which may have added to the crowding.

**The fix.** Writers in tests that play no faults now wait as long as the tests do. A second reader (a model) found their checks as strict, but a stall of over 10 s no longer fails them. The step is back in its place.

**Found by** CI.

## Tracing the double

A model went back to it, and found no way for the gateway to double such a batch itself.

- **By the code,** a run that is not numbered is handed to a session once. Only a numbered one is ever turned back and sent again. So a second copy needs a second request, and kafka-go makes one only after a broken connection or an error that it retries. Of those errors, only `REQUEST_TIMED_OUT` can be given for a batch that is stored.
- **With the client's own timeouts,** the test passed 66 times of 66 under the race detector, six at once beside eight busy loops on four cores. No request timed out in those.
- **With a stall of 12 s,** made by stopping two brokers, it failed in the same way as in CI. The log had four `REQUEST_TIMED_OUT`, and 400 events too many were stored, which is four of kafka-go's batches.

Kafka does the same to a producer that is not idempotent, and the manual says so. What stalled that run of CI is still inferred from the other test's timeout. The test now keeps the gateway's log.
