# Two of a member's gateways both stored a Kafka producer's batch

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. Execution decides, so gateways need not fence each other.

**How it showed.** There were four ways to a copy, and one to a false refusal.

- Two gateways got a producer's first batch at once. Each listed the names, found none, and opened one of its own.
- One gateway held up a batch of an old epoch, and stored it after the other had stored it in a new one.
- A client went on through a second gateway, lost the answer, and came back to the first in a new epoch.
- The second gateway reused the producer's name, and the retry came back to the one that had given out its id.
- A client that came back in the same epoch was told that it had left a gap.

**The cause.** A gateway listed the names before it opened one, so nothing kept two from opening side by side. It also took its own names and ids for things that no other process touches, and left them out of what it learnt.

**The fix.** One rule replaces both: open first, then list, and fence every other process's session that is or may be for that producer's stripe, in any epoch. Of two gateways that open, the later finds the earlier, so a send is stored only if its gateway knows of all that came before. A session that has stored nothing may be for any producer. Only the gateway with the younger session fences it, so the youngest always survives. A listing now covers every name that another process opened last, and a gateway lists before it reports a gap.

**Options that lost, on paper.** A name made from the producer's id would let the cluster's fencing do it all. But such names must be forgotten and their horizon kept, and released gateways' names must still be listed, so no machinery would go. Listing before opening a second time, which was the first fix, only narrowed the race.

**Tests.** Those of `appender/two_gateways_test.go` and `appender/returning_client_test.go` (both deleted in eb47632d). A model client, which is not kept, sent distinct payments through two gateways. It lost answers, left batches on their way, let records expire and started gateways beside their forerunners. It found the fourth case above, and [a failed send that was counted](limits-of-the-look.md). With those mended, 32 runs of four producers each doubled, reordered and misplaced nothing.

**Cost.** A producer's first batch in a stripe takes one more ordered request. Gateways that start producers at the same moment fence each other. On three cores, 64 loops made one producer for each record through two gateways for 2 s, in one run for each build. They finished 209 producers with 149 retries, against 391 with one retry before. Through one gateway the figures were 556 and 519, with no retries. Once any gateway of a member reuses names, the others may refuse a first batch that is dated no later than what it forgot.

**Retries that ran out.** At first the fenced send's error went to the client. With 16 loops of new producers at each of two gateways, sarama used up its three retries for 26 of 640 records. A gateway that knows of others now waits for each session's first send, and sends that again if it was fenced. The same run then failed none. The test is `TestProducerThatStartsAtAnotherGatewayCostsANewOneNoRetry`. The rest of that request waits for a block, once for each new session. The figures above are from before this change.

**What is left.** A released gateway does not keep this rule, so the races remain while one runs beside this build.

**Found by** a model that tried to break an earlier fix, and by the model that was fixing it.
