# A static member that had closed held readers back for good

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md), with no epoch header. The code and tests that are named below are gone.

**How it showed.** A confluent-kafka consumer with a `group.instance.id` closed in good order. Readers with its host and client id then got only committed events, and an error after 51 s, for as long as it stayed away.

**Cause.** Such a consumer sends no `LeaveGroup`, so it stayed on [the list of consumers that may not know that they have lost their lanes](commit-without-epoch.md#a-consumer-that-sends-no-heartbeat-for-6-s).

**Fix.** The gateway now uses two things that it can know.

- librdkafka lets go of its lanes by itself once no heartbeat has been answered for its session timeout. It checks that only between rebalances, in which an eager consumer has no lanes anyway. So an eager consumer that names librdkafka in its `ApiVersions` request is struck off one session timeout after its last request, or after the gateway started. The 6 s that every reader waits cover one that wakes from a pause.
- A connection is another program's if the consumer goes on fetching beside it, over one that is sure to be its own.

A reader that is still held gets its error after 12 s, which is the longest wait that readers are told to expect. Only a connection that has done nothing but go on as the consumer would gets the session timeout, since an error would stop a consumer with slow heartbeats.

**Tests.** `TestReaderIsServedOnceALibrdkafkaConsumerThatNeverLeftHasOutlivedItsSession`, and those of `consumer/parting_test.go` and `consumer/roll_test.go` (both deleted in 4db96d81). On real processes, consumers with a heartbeat every 20 s got no record without its epoch through two restarts, and through two resets of all their connections.

**Cost.** A consumer that sends no heartbeat for 12 s after a restart gets the error if it asks for offsets first, as kafka-go does, or trails its lane's next owner.

## Attempts that failed

At first a close of the consumer's connections shortened every reader's wait. A tester then had a proxy close all connections, and hold group requests for 25 s while fetches passed. Ten stock consumers of fourteen were served with no epoch, which lets a program that retries its commit skip payments.

Next, it shortened only the wait of a connection that asked for offsets or began beyond all that the consumer was sent, and one that began below its commit did not wait at all. But kafka-go asks for offsets whenever it dials, and any program may seek just then, so each of the three could lose a payment. They were removed. `TestLinkThatMayBeAnUnheardConsumersIsNeverServedWithNoEpoch` and `TestLinkThatAsksForOffsetsAfterAConsumerHungUpGetsAnErrorAndNoRecord` fail with them, and replace the tests that had such a connection served. With that proxy and real processes, three librdkafka consumers that also asked for the lane's end had each been served with no epoch. None of nine consumers now is, and five get the error.

## What is left

A reader with the client id and host of a consumer that ended without leaving gets only committed events, and then the error. For an eager consumer of librdkafka's that lasts for a session timeout, and for any other until another like it joins. Such a reader's requests are those of a consumer that has yet to hear, and serving that one could lose a record. A reader also waits in silence, as it always has, while a paused consumer with its client id still owns the lane.

`TestReaderIsServedAfterAnyStaticMemberHasClosed` and the two tests of `consumer/killed_test.go` (deleted in 4db96d81) were marked for that.

**Found by** a tester, a model that did not write the code, on real processes.
