# Kafka consumers were not told of a recovery's loss

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** Consumers had offsets 1 to 5, a recovery gave those up, and new payments took them. A group's consumer joined again with no error, and its fence took the new payments for repeats. A paused reader went on from offset 6.

**Cause.** Only the gateway's worker or reader knew what had been seen. The next join or fetch got a fresh one.

**Fix.** The gateway keeps, for each lane, the highest offset that it has sent or been asked to go on from. After a recovery it ends every consumer, and asks the brokers where those lanes ended in the last kept block. If any ended lower, it logs that, and refuses the topic's joins, fetches and offsets until it is restarted. Other topics and producers go on.

One error is not enough, since clients retry and then succeed. Nor can the refusal be kept to one consumer: a client carries its position over new connections and member ids, and a group's consumers share what they fence by.

**Test.** `TestConsumersAreRefusedATopicOnlyIfARecoveryGaveUpWhatTheyHadOfIt`.

**Cost.** New consumers of such a topic are refused too, until the restart. A tool that only listed the lost offsets is enough for that.

## A gateway that started after the loss

**How it showed.** A gateway that was down during the recovery, or was restarted just before it, knew nothing of what its clients had. A reader went on at its old offset, and a producer was not told.

**Cause.** It had no disk. The fetch of a reader that was left running is the same, byte for byte, as that of a new one which seeks to that offset.

**Fix.** Before a client is first told an offset of a topic, the gateway syncs a file that lists the topic with the last recovery's term. All that earlier processes told their clients was stored before this one began, so it asks for the cluster's height at its start. If a recovery does not keep that block, the listed topics are refused to consumers and producers. Only an orderly stop lifts a refusal, so that a service which restarts after a crash does not. That holds for the refusal above too.

**Options that lost, on paper.** Exact offsets on disk would cost a sync before every answer. Leader epochs reach only the clients that check their position by them, which the protocol leaves optional. A mark in the cluster could be given up by the same recovery, and a gateway may lack the role to write one.

**Tests.** `TestAGatewayThatStartsAfterALossRefusesAReaderThatKeptRunning`, `TestAGatewayThatStartsAfterALossTellsAPlainProducerThatKeptRunning` and those of `missed_recovery_test.go` (deleted in 27c97547).

**Cost.** The gateway needs a folder that it can write and that lasts, and does not start without one. One that was down during a recovery needs one more restart, even if nothing was lost. Earlier releases wrote no such file, and a gateway whose file is lost starts as a new one.

**Found by** a tester, a model that did not write the code, on real processes.
