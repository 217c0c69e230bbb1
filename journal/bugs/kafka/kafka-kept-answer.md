# kafka-python was refused after it had joined again

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md), with no epoch header. The code and tests that are named below are gone.

**How it showed.** A kafka-python consumer with a backlog went through a restart of the gateway, a pause or a rebalance. Its commits got `POLICY_VIOLATION`, and it then died of `TOPIC_AUTHORIZATION_FAILED`. With `--allow-skips`, 5,000 events that it had handled were listed as rejected.

**Cause.** It keeps unread answers when it joins again, hands them out, and fetches on from their end. The new epoch had served nothing, so the gateway took that for a seek.

**Fix.** If a client may have had the lane in an earlier epoch, a fetch or commit beyond what it was served ends the epoch, so it starts again from the committed offset. That holds if the consumer was served that far before, if it joins over a connection that has shown a member id, or if its client id and host were told within its poll interval that they were no member. It ends once the client goes on from an answer of the new epoch. A client that does the same a third time at one offset is seeking.

**An attempt that fell short.** The first fix allowed only a session timeout between being told and joining. But kafka-python joins at its next poll, up to 500 records later, so one that took over 20 ms for an event was still refused. So was one that had left by itself for passing its poll interval.

**Tests.** `TestConsumerThatGoesOnFromAnAnswerOfAnEarlierEpochIsSentBack`, `TestConsumerThatIsSlowToJoinAgainIsSentBack` and `TestConsumerThatInsistsOnSeekingAfterARestartIsRefused`. On real processes, kafka-python 2.3 now committed every event after a restart, a pause and a visiting worker, and none was listed as rejected.

**Cost.** It handled up to twice as many records as there were in those runs. A consumer that seeks at each assignment has two more rebalances after it has joined again, and a single seek just then is undone.

**Found by** a tester, a model that did not write the code, on real processes.
