# A connection's first fetch ignores its wait, so some Kafka readers get nothing

**Fixed.** [A fetch now answers within its wait](../../decisions/kafka-callers.md#a-slow-first-fetch), and its test is no longer marked. What follows is the first report.

**How it showed.** kafka-go got no record and no error with a `MaxWait` of 50 ms on loopback, or of 500 ms with the brokers 150 ms from the gateway. A second was enough at each distance. franz-go with its defaults got nothing from 20 topics at 200 ms, and all from 8.

**Cause.** A connection's first fetch of a topic waits for the lanes' ends and opens a reader, however long that takes, for one topic after another. The client hangs up and dials again, which starts it all anew.

**What may fix it.** The gateway could answer -1 when the wait is over, and go on opening in the background.

**Test.** `TestAConnectionsFirstFetchWaitsNoLongerThanItAsksTo` is marked.

**Found by** a tester, a model that did not write the code, on real processes.
