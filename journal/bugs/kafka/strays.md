# After a restart, a consumer was served past its group's bounds

An independent tester of clients (a model) found this on real processes.

**How it showed.** franz-go got a rejected payment, or a paused lane's events, just after its gateway had restarted.

**The cause.** Its fetch came before its heartbeat, so the gateway knew no consumer, and served it as a reader.

**The fix.** A connection that fetches a lane for no known consumer stops wherever one of the member's groups would, until a consumer would have dialled again and sent a heartbeat. A reader that begins at an offset that it has just looked up does not wait.

**Tests.** `TestAConsumerThatHasYetToHearOfARestartStopsWhereItsGroupDoes` and `TestOnlyAReaderThatLookedItsStartUpPassesAGroupsEndAtOnce` failed before, and the script passes.

**Cost.** Other readers' first fetches wait for the groups to be described. The fix rests on time, so a consumer that goes on fetching for longer with no heartbeat is served as a reader.

## Readers waited for 40 s

An independent tester of the gateway (a model) showed that this held up every `kcat -o N` beside a paused group.

**The fix.** A group that has never granted a lane has no stray in it. Under the sixth rules, a consumer also leaves a trace of its topic and client id in the cluster, which any of the member's gateways can ask for, and only such an id waits. A trace lapses as a producer does, after a day, or 15 minutes at the limit on pairs. The gateway may have been down for that long, so all who come just after its start still wait.

**An option that lost, on paper.** Waiting only after a start would miss a consumer that fails over from another gateway.

**Tests.** `TestAReaderFromAGivenOffsetDoesNotWaitBesideAPausedGroup` and `TestOnlyAConsumersClientIDWaitsBesideAPausedGroupAtAnotherGateway` failed before, and the script passes.

**Cost.** Each consumer makes a request every five minutes. One that reaches no gateway for longer than its trace lasts, and then one that has long been running, is served as a reader until its next heartbeat. A reader with a consumer's client id still waits, as all do under the fifth rules.

## A consumer that looks its start up

An independent tester of clients (a model) showed on real processes that kafka-go was given a rejected or paused event after a quick restart, if it stood at its lane's start. It asks for the earliest offset on each connection, and so passed for a reader. A look-up now spares kafka-go and sarama only under a client id that no consumer has had. `TestOnlyAReaderThatLookedItsStartUpPassesAGroupsEndAtOnce` failed before, and the finder's script passes. Under the fifth rules, which keep no such ids, all their readers wait.
