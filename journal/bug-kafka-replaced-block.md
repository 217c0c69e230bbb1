# Kafka clients were not told that their last records were replaced

**How it showed.** It was found by reading, and has not been provoked on real brokers. A recovery [can put an old lock in the place of either of its last two kept blocks](bug-framed-after-recovery.md#statements-that-name-one-history-and-are-of-two). The gateway took those blocks for kept. So it asked nothing if it had dated a client's offsets by one of them, and otherwise compared only the lanes' ends, which other events may have filled.

**Fix.** Only an earlier block now spares the question, or clears the topics of the gateway's earlier processes. The gateway also keeps the time of the latest block whose records each producer, or a topic's consumers, were told of. If that is later than all that the recovery kept, it reports a loss. An old lock was proposed before the block that it replaces.

To count those blocks as lost for everyone would have stopped every busy client at a recovery that lost nothing.

**Tests.** `TestClientIsToldIfARecoveryReplacedTheBlockOfItsLastRecords` and `TestGatewayKnowsTheTimesOfTheBlocksThatItsClientsHad`.

**Cost.** Dating takes three requests in place of one. One root can prove several batches, so a producer can be told of a loss if its batch was kept, and was acknowledged together with another's that was not.

**What is open.** Clients are not told if a hostile leader dated the lost block no later than the lock, and the lock has at least as many events in their lanes. The same holds for a retry whose offsets were found in the log, since it has no time. Only a lane's running hash would show that, and neither an acknowledgement nor a `Record` carries it. `TestClientIsToldOfAReplacedBlockWhateverItsDate` is marked.

**Found by** a model that read the code.
