# librdkafka could not join again under KIP-848 if a join was slow

**Replaced.** Every KIP-848 join is now answered at once with no lanes, whatever the client. The test is `TestKIP848ConsumerIsAnsweredWhileItsJoinGoesOn`.

**How it showed.** With 30 to 75 ms of delay each way to the brokers, a librdkafka consumer under KIP-848 got no records for 100 s or more after a restart of the gateway. Its program got no error.

**Cause.** A join is a heartbeat. Once librdkafka has been told the interval of 100 ms, it gives up on a heartbeat within about a second, and hangs up. That ended the join, and the next try began from nothing.

**Fix.** The gateway answers such a client within half the interval, with `COORDINATOR_LOAD_IN_PROGRESS` if the join is still under way. The join goes on, and the client's next try waits for the same one. It ends with the connection, or if the client leaves or asks for another.

**Test.** `TestLibrdkafkaIsAnsweredWhileItsJoinGoesOn`. On real processes with 75 ms each way, librdkafka 2.14 now had every record after a restart, and no heartbeat timed out.

**Cost.** A join that takes over 50 ms also waits for the client's next try. Those answers count among the refusals in the metrics.

**Found by** a tester, a model that did not write the code, on real processes.
