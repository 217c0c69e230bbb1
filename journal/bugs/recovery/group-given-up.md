# A worker whose group was given up was not told of its lost events

**How it showed.** A recovery gave up a group and the events that its worker had handled. The worker often stopped with `there is no group`, which looks like a deletion, and not with `ErrHistoryLost`.

**Cause.** The worker checked its history only if its session ended with the cause `recovery`, and otherwise left that to the next session's sources. But the recovered brokers had never known the session, so the cause was `ended`, and there was no next session.

**Fix.** A worker or holder also checks after `ended`, and once more before it stops for a refused join or after leaving (`finish` in `client/worker/holder.go`). The replies that refuse a join name the recoveries, so the last check needs no request of its own unless a recovery leaves a doubt. If the brokers do not settle that doubt within 10 s, it stops with `ErrHistoryLost`, and says that they did not.

**Test.** `TestAWorkerWhoseGroupWasGivenUpLearnsThatItsEventsWereLost`.

**Cost.** One ordered read before joining again after `ended`.

**Found by** a tester, a model that did not write the code, on real processes.
