# kafka-python was refused if the gateway restarted before it joined again

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md), with no epoch header. The code and tests that are named below are gone.

**How it showed.** kafka-python was told that it was no member, and the gateway restarted before the program's next poll. The program then died of `TOPIC_AUTHORIZATION_FAILED`. With `--allow-skips` it lived, and 599 payments that it had handled were listed as rejected.

**Cause.** The gateway [sends back a client that goes on from a kept answer](kafka-kept-answer.md) only if it knows that the client was a member. It held that in memory, and the client has forgotten its own id. It forgets it too when it passes its poll interval, whether or not its leave gets through.

**Fix.** The roll on disk lists each consumer until it leaves or another takes its place. A join now counts as a return if the roll has an earlier process's consumer with that client id and host, and so does any other like it for a poll interval from then. A consumer that leaves with lanes, after half its poll interval without a fetch, stays on the roll for this purpose alone.

To take every join just after a start for a return would undo the seeks of all new consumers. A file of those that were told would miss a client that forgets its id while the gateway is down.

**Tests.** `TestConsumerThatHeardItWasNoMemberBeforeARestartIsSentBack`, `TestConsumerIsSentBackAfterARestartThoughAnotherLikeItJoinedFirst` and `TestNewConsumerAfterARestartIsNotTakenForOneThatLeftInGoodOrder`.

**Cost.** A new consumer is taken for such a client too, as when it was killed together with the gateway. If it seeks forward only once, that seek is undone. The roll's entries have a new, optional field.

**Found by** a tester, a model that did not write the code, on real processes.
