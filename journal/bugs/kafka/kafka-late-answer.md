# The gateway acknowledged records that a recovery had already given up

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** A request of a producer that was not idempotent had batches for several topics. Some were stored and others still waiting when every broker died, and a recovery gave the stored ones up. The gateway then acknowledged them all, and never reported a loss.

**Cause.** The gateway took a batch's offset to be of the history in which it looked at the outcome, and it looked at a request's outcomes one after another. Nor did it look again if the answer then waited behind others.

**Fix.** An offset is now dated by the recovery that brokers named when they signed for it, or by the last one before the batch came, if that is later. Just before the answer is written, the gateway checks the offset against any recovery since. A batch that was given up gets `REQUEST_TIMED_OUT`, and its retry stores it. The check and the note of what was acknowledged are made under one lock, so the survey after a recovery misses nothing. Idempotent producers go by the same rule.

An idempotent batch that succeeded across a recovery used to get that error even if it was kept. librdkafka took the next batch's success for an acknowledgement of it, with no offset. Such a batch now gets its offset.

At first that let a batch which waited through a recovery be acknowledged though an earlier record of its producer was lost, so a program whose last send it was saw no error. Such a batch now gets `REQUEST_TIMED_OUT` too, and its retry gets the report.

**Tests.** Those of `late_answer_test.go` (deleted in 27c97547).

**Cost.** Before version 4 of the rules, brokers name no recovery in a result. A batch that waited through a recovery and was stored after it then looks like one that was given up. It gets the same error, so a producer that is not idempotent stores it twice, as after any timeout, and librdkafka may report it with no offset.

**Found by** a tester, a model that did not write the code, on real processes.
