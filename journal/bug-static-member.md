# A static member that had closed held readers back for good

**How it showed.** A confluent-kafka consumer with a `group.instance.id` closed in good order. Readers with its host and client id then got only committed events, and an error after 51 s, for as long as it stayed away.

**Cause.** Such a consumer sends no `LeaveGroup`, so it stayed on [the list of consumers that may not know that they have lost their lanes](bug-commit-without-epoch.md#a-consumer-that-sends-no-heartbeat-for-6-s).

**Fix.** librdkafka lets go of its lanes by itself once no heartbeat has been answered for its session timeout. It checks that only between rebalances, in which an eager consumer has no lanes anyway. So an eager consumer that names librdkafka in its `ApiVersions` request is struck off one session timeout after it ended, or after the gateway started. That holds for a killed one too. The 6 s that every reader waits cover one that wakes from a pause.

**Tests.** `TestReaderIsServedOnceALibrdkafkaConsumerThatNeverLeftHasOutlivedItsSession` and those of `consumer/roll_test.go`.

**What is left.** For that one session timeout such readers still get only committed events. Any other static member still counts until another like it joins, and so does one with a cooperative assignor. Its close is a commit and a hang-up, which is also what the gateway sees of a consumer whose connection broke and which goes on fetching over another. Serving that one could lose a record, so the reader waits and gets an error that names the remedy. `TestReaderIsServedAfterAnyStaticMemberHasClosed` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.
