# A static member that had closed held readers back for good

**How it showed.** A confluent-kafka consumer with a `group.instance.id` closed in good order. Readers with its host and client id then got only committed events, and an error after 51 s, for as long as it stayed away.

**Cause.** Such a consumer sends no `LeaveGroup`, so it stayed on [the list of consumers that may not know that they have lost their lanes](bug-commit-without-epoch.md#a-consumer-that-sends-no-heartbeat-for-6-s).

**Fix.** The gateway now uses four things that it can know.

- librdkafka lets go of its lanes by itself once no heartbeat has been answered for its session timeout. It checks that only between rebalances, in which an eager consumer has no lanes anyway. So an eager consumer that names librdkafka in its `ApiVersions` request is struck off one session timeout after its last request, or after the gateway started. The 6 s that every reader waits cover one that wakes from a pause.
- A client that has itself closed the connections of its heartbeats and fetches waits for no answer on a dead one. If it still runs, it dials again and sends its next heartbeat. So any such consumer holds a reader only until its session timeout, if the reader asks for offsets or begins beyond all that the consumer was sent. If its last three heartbeats came at most 6 s apart, it holds a reader for only 12 s of fetching, which also covers librdkafka's longest pause between dials.
- A consumer that dials again goes on from where it was, or goes back to what it has committed. A connection that begins below both is taken for another program's.
- So is one beside which the consumer goes on fetching, over a connection that is sure to be its own.

A reader that is still held gets its error after 12 s, which is the longest wait that readers are told to expect. Only a connection that has done nothing but go on as the consumer would gets the session timeout, since an error would stop a consumer with slow heartbeats.

**Tests.** `TestReaderIsServedOnceALibrdkafkaConsumerThatNeverLeftHasOutlivedItsSession`, `TestReaderThatAsksForOffsetsIsServedAfterAnyStaticMemberHasClosed`, `TestReaderIsToldFromAConsumerThatHungUpByWhereItBegins`, and those of `consumer/parting_test.go` and `consumer/roll_test.go`. On real processes, both readers had all 10 events after a static and after a killed consumer. Consumers with a heartbeat every 20 s got no record without its epoch through two restarts, and through two resets of all their connections.

**Cost.** A consumer that sends no heartbeat for 12 s after a restart gets the error if it asks for offsets first, as kafka-go does, or trails its lane's next owner. Two unlikely consumers can be served with no epoch, and their commit is then refused only once. One seeks below its own commit just as it dials again, and sends no heartbeat for 6 s. The other closes its connections, asks for offsets or seeks ahead on a new one, and gets fetches through but no heartbeat for the times above.

**An attempt that failed.** At first a close shortened the wait of every connection. A tester then had a proxy close all connections, and hold group requests for 25 s while fetches passed. Ten stock consumers of fourteen were served with no epoch, which lets a program that retries its commit skip payments. A close does not show that the client has ended, so a connection that only goes on as the consumer would now waits as if there had been none. `TestLinkThatGoesOnAsAConsumerThatHungUpIsNeverServedWithNoEpoch` shows it. A reader that does just the same gets the error until another consumer like it joins, and `TestReaderIsServedAfterAnyStaticMemberHasClosed` is marked as a known bug for that.

**What is left.** A reader that begins at or above a consumer's commit can still get the error, for one session timeout after a consumer that ended within its first heartbeats. If the gateway saw no close, and the client is not librdkafka's, that lasts until another like it joins. Such a reader's requests are those of a consumer that has yet to hear, and serving that one could lose a record. A reader also waits in silence, as it always has, while a paused consumer with its client id still owns the lane.

`TestReaderThatBeginsAtAKilledConsumersCommitIsServed` and `TestReaderThatBeginsAtAVanishedConsumersCommitIsServedLongAfterItsSessionTimeout` are expected failures. A reader that begins one event lower is served (`TestReaderThatBeginsBelowAKilledConsumersCommitIsServed`).

**Found by** a tester, a model that did not write the code, on real processes.
