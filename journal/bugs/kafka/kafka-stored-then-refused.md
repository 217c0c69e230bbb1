# A test took a Kafka batch that was refused for a loss to be unstored

**How it showed.** With up to 700 ms added to the brokers' answers, `TestAnIdempotentProducerIsToldOfItsLossOnEachConnection` found the refused record in the log in 13 of 56 runs.

**Cause.** The batch came before the gateway had heard of the recovery, so it was sent on, and the new history stored it. The gateway then withheld the acknowledgement and refused the retry, as it must. The manual did not say that such a batch can be stored, and now does.

**Fix.** This test, and one other that checks what is stored after such a refusal, wait until the gateway has heard. Each then passed 42 runs with the same delay. Other tests still send before that, and check the refusal.

**Found by** a model that slowed the tests.
