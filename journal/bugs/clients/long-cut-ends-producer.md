# A producer that was cut off for 10 minutes was dead for good

**How it showed.** Producers were cut off or paused for 690 s while the cluster went on. Afterwards every send was refused, and one whose answer had been lost stayed unknown, though it was in the log. `produce` exited with 2, as for a bad line, and the Kafka gateway would have called the topic unknown.

**Cause.** Execution ended a session after 10 minutes without an append or a renewal, and forgot its results a minute later. It cannot tell a producer that died from one that is cut off. The refusal's code was that of a missing topic.

**Fix.** Under version 4 of the rules such a session is *away*. Its repeats are answered, and its new batches are skipped until its holder renews it, which the producer does unaided. A renewal expires within a minute, so a relay that kept a dead producer's batch cannot get it appended. That renewal does not lift [a recovery's suspension](../recovery/lost-batch-replayed.md).

Sessions that are away share `max_producers` with the live ones, so the state has the same bound as before. They give way: the one that has been away longest ends when its member needs the place, they lose their results before any live session loses one, and their names may be opened or forgotten. Brokers still list a named one as open, so a Kafka gateway fences another that may come back. The public list shows it as not open, as before.

A session that did end gives exit code 3, and at the gateway an error that clients retry.

Opening a new session in the client was rejected on paper. It cannot learn the outcome of an unanswered batch, and for a named producer it would race with a rightful successor.

**The same kind.** If a producer's certificate was replaced during a shorter cut and the old one expired, a batch could overtake the renewal and end the session. The producer now holds its batches until that renewal, under any rules. A relay that was cut off opens a new stream, and workers and readers went on unaided.

**Tests.** `TestProducersGoOnAfterALongCutOrPause`, `TestAProducerGoesOnWhoseCertificateWasReplacedAndExpiredDuringACut`, `TestASessionThatEndedWhileIdleIsNotBadInput`, and those of `internal/core/state/away_test.go`.

**Cost.** It needs the vote. A producer that comes back waits up to about 6 s for its renewal. Dead producers' sessions and results stay in checkpoints until their room is needed, within `max_producers` and 8 MiB for each member. A producer that is away still loses its session once its member has `max_producers` others that are live or were active later.

**Found by** a tester, a model that did not write the code, on real processes. The expired certificate was found by the model that was fixing it.
