# Two tests of kafka-go failed on a starved machine

**How it showed.** One run of CI failed `TestKafkaGoDefaultWriterFillsEachLaneInOrder` and `TestKafkaGoKeepsEachKeysOrderAcrossASplit` under the race detector. The same code had passed twice. In the first, the client gave up on a list of topics. In the second, 81 events were stored beyond those that were acknowledged, and a lane's first payments were stored twice.

**Cause.** The gateway's log shows the first: kafka-go allows 6 s for metadata. The second is inferred, and was not reproduced. Within kafka-go's timeout of 10 s the gateway answers that the request has timed out. kafka-go then sends the batch again, and cannot be idempotent, so both copies are stored. That test keeps no log of the gateway, so another cause of the retry, or a double by the gateway itself, is not excluded. The step of known bugs had just been moved to start sooner, which may have added to the crowding.

**The fix.** Writers in tests that play no faults now wait as long as the tests do. A second reader (a model) found their checks as strict, but a stall of over 10 s no longer fails them. The step is back in its place.

**Found by** CI.
