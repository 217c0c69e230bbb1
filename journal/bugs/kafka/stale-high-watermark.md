# A consumer's high watermark was seconds old after a cut

An independent tester of the gateway (a model) found it.

**How it showed.** After the gateway had been cut off for 2 s, it gave ends that were up to 4.4 s old.

**The cause.** An end's age counted from its arrival.

**The fix.** It counts from the question. Consumers and readers now share one way of waiting.

**Test.** `TestAConsumerIsGivenNoEndThatWasLongOnItsWay` failed before. In the script's 28 cuts, the oldest was 0.90 s.

**Cost.** If the cluster takes over half a second to answer, consumers' fetches wait for it. No attempt failed.
