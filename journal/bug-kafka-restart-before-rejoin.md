# kafka-python is refused if the gateway restarts before it joins again

This bug is open, and no fix has been tried.

**How it showed.** kafka-python was told that it was no member, and the gateway restarted before the program's next poll. The program then died of `TOPIC_AUTHORIZATION_FAILED`. With `--allow-skips` it lived, and 599 payments that it had handled were listed as rejected.

**Cause.** The gateway [sends back a client that goes on from a kept answer](bug-kafka-kept-answer.md) only if it knows that the client was a member. It holds that in memory, and the client has forgotten its own id.

**What may fix it.** The gateway could keep that note on disk with its roll of consumers. To take every join just after a start for a return would undo the seeks of new consumers.

**Test.** `TestConsumerThatHeardItWasNoMemberBeforeARestartIsSentBack` is marked.

**Found by** a tester, a model that did not write the code, on real processes.
