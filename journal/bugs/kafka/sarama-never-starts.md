# A sarama consumer 2 ms from its gateway never started on 512 lanes

**How it showed.** Behind a proxy that delayed each request by 2 ms, a group's consumer got no event in 150 s. It was granted its lanes, and lost them, four times.

**Cause.** sarama asks for each new lane's start and end in turn. Those questions shared an answer only if each came within 2 ms of the last answer, a time that includes the round trip. Otherwise each took a block. Its heartbeats waited for the same connection behind them, so its session expired.

**Fix.** Pauses no longer count for a consumer that asks about a lane which it has been assigned and has yet to fetch. A shared answer is still at most a second old and from after the assignment, and a repeated question gets a new one. Such a question also counts as a sign of life, so a longer round trip only slows the start.

**Tests.** `TestConsumerFarFromTheGatewaySharesAnswersAboutItsNewLanes` and `TestConsumerThatAsksAboutItsNewLanesDoesNotExpire`.

**Cost.** The end of such a lane can lack what was acknowledged in the last second, even if the consumer paused between its questions.

**Found by** a tester, a model that did not write the code, on real processes.
