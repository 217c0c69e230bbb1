# An idle gateway refused a topic after a recovery that lost nothing

**How it showed.** A consumer read three events and left. A recovery kept everything, and the gateway got no request until retention had passed that block. It then refused the topic to all consumers.

**Cause.** The gateway knew only offsets, and had to ask the brokers where the lanes had ended in the last kept block. They could no longer say, which it had to take for a loss.

**Fix.** Soon after it gives out a new offset, the gateway has a request ordered, whose block is no earlier than that offset's. A recovery that keeps this block has lost nothing, so the brokers are not asked. If an outage comes first, the gateway keeps trying, and so learns of the recovery at once.

**Test.** `TestIdleGatewayRefusesNothingOnceRetentionHasPassedARecoveryThatLostNothing`.

**Cost.** A busy gateway makes up to two more ordered requests a second. The refusal remains where the loss cannot be known: the gateway has no kept block for its last offsets, and first hears of the recovery after retention has passed it.

**Found by** a tester, a model that did not write the code, on real processes.
