# franz-go did not show the report of a loss behind a batch that it retried

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** A franz-go producer that was not idempotent kept up to five requests in flight. A recovery gave up one of its acknowledged records while the gateway was paused. In 9 of 12 runs the program saw no error, then or later.

**Cause.** Its next batch went out on the old session and got `REQUEST_TIMED_OUT`. The one behind it got the report of the loss, and the gateway counted the connection as told. franz-go ignores the answers to the batches behind one that it must retry. It sent them all again, and they were served.

**Fix.** The refusal of a producer that is not idempotent is never lifted. Its batches have no sequences, so nothing shows which one it takes for its first. Waiting for the retried batch to come again would miss an equal batch behind it, and a batch whose answer was lost with another connection.

**Test.** `TestAPlainProducerIsToldOfItsLossThoughItIgnoresTheAnswersBehindARetry`.

**Cost.** Such a producer cannot go on with that topic until it has another client id or the gateway restarts, which is what the manual already asked for. The same holds for the later connections of [another program with its host and client id](kafka-plain-producer.md), which used to have only their first batch refused.

**An idempotent producer.** Its report is held back behind a batch that it was told to retry, but the gateway knew only of those on the same connection. If that batch's connection broke, the one behind it could come first on the next, get the report, and be ignored. So a batch that precedes the refused one in its lane now gets the report too. `TestAProducerIsToldOfItsLossThoughItIgnoresTheAnswerBehindABatchOfABrokenConnection` sends those requests. This case was found by reading, and franz-go was not seen to do it.

**Found by** a tester, a model that did not write the code, on real processes.
