# The gateway gave wrong answers about times, ends and topics

**How it showed.** A look-up by time skipped a record whose producer's clock was ahead. After a pause, a fetch gave the high watermark from before it. A gateway that started in an outage said that there are no topics.

**The causes.** The search began at the first event that was appended at the time, though Kafka asks about the producer's timestamp. A fetch used the ends at hand however old they were, and only asked for next time. An answer about all topics has no room for an error.

**The fixes.**

- A look-up reads the lane from its start. The gateway keeps the latest timestamp of each 4,096 events, so it reads each event once, and a look-up that times out gets a retriable error and goes on at the retry. It forgets this at a recovery that the cluster lists, which it does from the fourth rules on.
- A fetch waits for the ends if those at hand came over a second ago, and if its time runs out it gets no events, and -1 for the end. A retriable error was tried first, but kafka-go handed it to its program in every outage. It goes by their arrival, since a slow cluster's answers would otherwise all be too old. Most fetches [now wait for newer ends](kafka-early-end.md).
- The gateway hangs up when it cannot list the topics. It had the same fault for groups: one that the last known configuration lacks is now called unknown only on a recent answer.

**An option that lost, on paper.** Looking back a fixed time before the answer is quick, and wrong for any clock that is further ahead.

**Tests.** `TestLookUpByTimeFindsARecordOfAProducerWhoseClockIsAhead`, `TestHighWatermarkAfterAPauseCoversWhatWasAcknowledgedLongBefore`, `TestGatewayThatStartsInAnOutageDoesNotSayThatThereAreNoTopics`, `TestLookUpsByTimeStayExactAsTheyShareWhatTheyHaveRead` and `TestGroupThatMayBeNewIsNotCalledUnknownInAnOutage`. The tests named `OutlastsAnOutage` run sarama, kafka-go, kcat and KafkaJS through that answer.

**Cost.** The first look-up by time after a gateway starts reads all that the topic keeps before that time, which is slow for a large topic. An index in the brokers would remove that. While the cluster orders nothing, Kafka readers no longer get the events that are already stored. Not measured.

**A second try at breaking it.** That was by reading the index, with retention and searches side by side in mind, and found nothing.

**Found by** the models that reviewed the third release.
