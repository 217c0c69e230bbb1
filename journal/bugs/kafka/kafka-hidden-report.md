# KafkaJS did not show the report of a loss behind another error

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** A request to two lanes was made during an outage, and a recovery gave up an earlier record of its producer. The first batch got `REQUEST_TIMED_OUT`, and the second the report of the loss. The program saw no error, then or later.

**Cause.** KafkaJS looks only at an answer's first error, and sends the whole request again if that is retriable. The gateway counted the connection as told, and served the retry.

**Fix.** A report counts only if no other error comes before it in the answer.

**Test.** `TestAProducerIsToldOfItsLossAgainIfAnotherErrorCameFirstInTheAnswer`.

**Cost.** A client that shows every error has another batch refused in that case.

**Found by** a tester, a model that did not write the code, on real processes.
