# Kafka consumers were not told of a recovery's loss

**How it showed.** Consumers had offsets 1 to 5, a recovery gave those up, and new payments took them. A group's consumer joined again with no error, and its fence took the new payments for repeats. A paused reader went on from offset 6.

**Cause.** Only the gateway's worker or reader knew what had been seen. The next join or fetch got a fresh one.

**Fix.** The gateway keeps, for each lane, the highest offset that it has sent or been asked to go on from. After a recovery it ends every consumer, and asks the brokers where those lanes ended in the last kept block. If any ended lower, it logs that, and refuses the topic's joins, fetches and offsets until it is restarted. Other topics and producers go on.

One error is not enough, since clients retry and then succeed. Nor can the refusal be kept to one consumer: a client carries its position over new connections and member ids, and a group's consumers share what they fence by.

**Test.** `TestConsumersAreRefusedATopicOnlyIfARecoveryGaveUpWhatTheyHadOfIt`.

**Cost.** New consumers of such a topic are refused too, until the restart. A tool that only listed the lost offsets is enough for that.

**What is left.** The gateway has no disk, so one that starts after the loss knows nothing of it. The fetch of a reader that was left running is then the same, byte for byte, as that of a new one which seeks to that offset. So no gateway without a disk can refuse the one and serve the other. Leader epochs would tell them apart only for clients that check their position by them, which the protocol leaves optional. A classic group's member id could name its history, but a client may join again without it, and a reader has none. Neither closes the case, and neither was built. `TestAGatewayThatStartsAfterALossRefusesAReaderThatKeptRunning` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.
