# An orderly stop of the Kafka gateway left stored batches unanswered

**How it showed.** A gateway that may not read was restarted with SIGTERM nine times in 20 s, under 100 records a second. franz-go failed 1,558 of 2,393 records, and librdkafka 1,066 of 2,230. The third release failed none of franz-go's.

**Cause.** The stop closed every connection at once, though the batches that had been sent on were still stored. Their clients sent them again, and a gateway now refuses a retry that it cannot compare with the log.

**Fix.** At a stop the gateway reads no more requests, and answers those that it has read on any connection that has produced. It then closes its own side, and throws away what still comes for up to 1 s. A socket that is closed with unread bytes is reset, which can cost the client its last answers. What was not read is not stored, so its retry is a first try.

**Test.** `TestOrderlyStopAnswersEveryBatchThatItHasSentOn`.

**Cost.** A stop takes up to a block and 1 s longer. During an outage it waits for up to `--timeout`, and what is unanswered then is as after a kill. `TestRetryLearnsItsOffsetThroughAGatewayThatMayNotReadAfterAStopInAnOutage` is marked for that.

**Found by** a tester, a model that did not write the code, on real processes.
