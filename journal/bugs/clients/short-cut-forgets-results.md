# A producer that was cut off for seconds was ended by its member's other producers

**How it showed.** A producer's answers were lost, and it was cut off for 18 s. Meanwhile 50 other producers of its member each sent 65,536 empty events, and closed. Its sends in flight then ended unknown and fenced, and all later ones were refused. No event was lost or doubled.

**Cause.** A member's sessions share 8 MiB for the results that answer repeats, and the quietest session gives way first. Only a later batch said that a result had arrived. So the last results of producers that had closed or fallen idle, which nobody needed, displaced those of one that still waited for them.

**Fix.** Under version 4 of the rules, a close frees the results that the producer has had. A producer that has been idle for 5 s with more than about 1 KiB of them frees them with a renewal. That has a field of its own, since the one that a close uses would lift [a recovery's suspension](../recovery/lost-batch-replayed.md).

Taking from the largest session first was rejected on paper, since that is often the one with the most in flight.

**Tests.** `TestResultsThatProducersHaveHadDoNotDisplaceOnesThatAreAwaited` and `TestAProducerThatFallsIdleFreesItsResultsIfTheyAreLarge`.

**Cost.** It needs the vote, and one more request after a large burst. The room is still bounded, since brokers cannot tell a dead producer from one that is cut off. It takes the results of about 2.7 million events to fill it, which must all be in flight, or be the last of producers that died or fell idle within 10 s.

**Found by** a tester, a model that did not write the code, on real processes.

## Results that others still await

A model found this by reading this entry. The quietest session gave way first, however little it held, so one result of 50 bytes was lost to make room for others of 200 KB.

Under version 6 of the rules, each session that has results keeps an even share of three quarters of the room. That is 120 KiB among 50 sessions, and 1.2 KiB among 5,000. Only what lies beyond a share gives way, in the same order as before. `TestResultsThatOthersAwaitDoNotDisplaceThoseOfAProducerThatIsCutOff` failed before. It costs nothing but the vote.

**What is left** is a [stated limit](../../decisions/limits.md#a-second-list). A producer that awaits more than its share can still lose results when the room overflows. `TestAProducerThatIsCutOffKeepsResultsBeyondItsEvenShare` is marked. Holding new batches back in place of forgetting was weighed and not built, since producers that died with large results would then stop their member's others for ten minutes.
