# After a restart, a consumer was served past its group's bounds

An independent tester of clients (a model) found this on real processes.

**How it showed.** franz-go got a rejected payment, or a paused lane's events, just after its gateway had restarted.

**The cause.** Its fetch came before its heartbeat, so the gateway knew no consumer, and served it as a reader.

**The fix.** A connection that fetches a lane for no known consumer stops wherever one of the member's groups would, until a consumer would have dialled again and sent a heartbeat. A reader that begins at an offset that it has just looked up does not wait.

**Tests.** `TestAConsumerThatHasYetToHearOfARestartStopsWhereItsGroupDoes` and `TestOnlyAReaderThatLookedItsStartUpPassesAGroupsEndAtOnce` failed before, and the script passes.

**Cost.** Other readers' first fetches wait for the groups to be described, and up to 20 s by default at such a bound. That is open, and `TestAReaderFromAGivenOffsetDoesNotWaitBesideAPausedGroup` is marked for it. The fix rests on time, so a consumer that goes on fetching for longer with no heartbeat is served as a reader. No attempt failed.
