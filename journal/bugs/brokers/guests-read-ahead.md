# Hostile guests held up their host on a small budget

**How it showed.** Two members each kept a connection to a third's relay full of batches. The host's own acknowledgements were then up to 9 s late on a `batches_per_second` of 20, 4 s on 100, and 32 s on 3, in simulated time.

**Cause.** A relay kept guests to their allowance only by holding their connections. A connection reads up to 256 frames ahead, so that many passed whenever a hold ended. Brokers charged them to the host, and held its stream until it had paid.

**Fix.** A relay also meters guests' batches as they leave in bundles, at the same rate, and the rest wait in their own member's line. The delays above fell to 0.3 s, under 0.1 s and 2.2 s, about what they are with no guests. It needs no vote.

**Test.** `TestHostileGuestsCannotHoldUpTheirHostOnASmallBudget`.

**Cost.** An honest guest's burst now waits in the relay, where before its next batches waited. No format changes. Speed was not measured.

**What is left.** On a budget of 1, guests still raise the worst delay from 1.5 s to about 4 s.

**Found by** a model that tried to break an earlier fix.

## Honest guests then fell ever further behind

**How it showed.** On a budget of 20, two producers whose own broker was dead had 457 of 1,114 events acknowledged in a minute, and waited up to 39 s. The third release waited 19 s.

**Cause.** A guest followed a pace of at most 250 ms, so it sealed more small batches than its allowance let leave, and sealed batches cannot be merged. The read-ahead had let that backlog through in bursts.

**Fix.** A guest follows the whole pace while the relay owes it a result. That gives a hostile relay nothing, since it could withhold the result anyway, and is left for that. On real processes the worst wait was then 3.3 s. It needs no vote, but producers must be upgraded. At first that pace had no bound, and a liar overflowed a timer in simulator seed 130. It is now at most five minutes (`TestNoPaceThatAnotherMembersRelayAsksForStopsAGuest`).

**Test.** `TestProducersWhoseOwnBrokerIsDeadKeepUpOnASmallBudget`.

**Found by** a tester, a model that did not write the code, on real processes.
