# A KafkaJS consumer stopped for good at a refused commit

An independent tester of clients (a model) showed this on real processes.

**How it showed.** A consumer with the manual's settings lost a lane, and `commitOffsets` failed. It crashed, and did not start again.

**The cause.** That call wraps `REBALANCE_IN_PROGRESS` and `UNKNOWN_MEMBER_ID` in another error, which the consumer takes for fatal.

**The fix.** KafkaJS gets `NOT_COORDINATOR` for those. Its automatic commits then join again as before. `commitOffsets` retries, and its failure then restarts the consumer. After three minutes the true error is given, so that a program which retries for ever and catches errors still goes on.

**Test.** `TestKafkaJSThatCatchesNoErrorGoesOnAfterARefusedCommit` failed before, and the finder's script passes.

**A bug in that fix.** KafkaJS goes through all of a fetch's batches before it heeds the first one's error. With 32 lanes it so stood still for three minutes, as a tester (a model) showed. Only the commits of the first 5 s are now retried, as `TestKafkaJSIsToldToRetryOnlyItsFirstRefusedCommit` checks.

**Cost.** The first refused `commitOffsets` takes about 10 s to fail. A program with over ten retries must still catch its error, as must one whose concurrent handlers take over 5 s. `TestKafkaJSGetsNoFatalRefusalAfterASlowHandlerOrManyRetries` is marked for both.

**A second bug in it.** After a gateway's restart, a consumer was served a record before its next heartbeat. Its commit then took 10 s to fail, and it waited as long to start again. KafkaJS reads only in groups, so a connection's first fetch that is no known consumer's now gets `NOT_LEADER_FOR_PARTITION`, at which it joins again at once. `TestKafkaJSJoinsAgainAfterARestartBeforeItHandlesARecord` failed before.

**What is open.** A consumer that is in its handler as the gateway restarts, and calls `commitOffsets`, still stands still for those 20 s. By its source, each error of that call is either retried or fatal. `TestKafkaJSThatCommitsAcrossARestartJoinsAgainWithoutRetrying` is marked.
