# Kafka clients were not told that their last records were replaced

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** It was found by reading, and has not been provoked on real brokers. A recovery [can put an old lock in the place of either of its last two kept blocks](../recovery/framed-after-recovery.md#statements-that-name-one-history-and-are-of-two). The gateway took those blocks for kept. So it asked nothing if it had dated a client's offsets by one of them, and otherwise compared only the lanes' ends, which other events may have filled.

**Fix.** The gateway trusts a block only if it is below those two, or if the recovery records the old terms' votes for it, as `decided`. It reports a loss to any client that got past where its lanes ended in the last such block.

**An attempt that fell short.** The first fix compared the time of the latest block that a client was told of with the latest that the recovery kept, since an old lock is proposed before the block that it replaces. But a hostile leader can date the lost block earlier, and a retry whose offsets were found in the log has no time. It also [reported losses that were none](kafka-late-proof.md), so it is gone.

**Tests.** `TestClientIsToldIfARecoveryReplacedTheBlockOfItsLastRecords`, `TestClientIsToldOfAReplacedBlockWhateverItsDate`, `TestClientIsNotToldOfALossInBlocksThatCannotHaveBeenReplaced` and `TestDoubtOfAReplacedBlockStaysUntilTheBrokersAnswer`. They give the gateway's judgement a recovery and the brokers' answers, and run no brokers.

**Cost.** Dating takes three requests in place of one. A client with records in the last two kept blocks is refused though it may have lost nothing, unless the recovery proves those blocks. It does not under rules 3, for a block that it decided itself, or if its first leader left out the old votes. That made two tests of recoveries that lost nothing fail in 7 of 20 runs, until they decided two more blocks before their backups. On real processes a tester saw a busy topic refused in 9 of 15 such recoveries under rules 4, and in 4 of 4 under rules 3. Only a lane's running hash would spare that client, and neither an acknowledgement nor a `Record` carries it. `TestClientIsNotToldOfALossInALastBlockThatWasKeptUnproven` is marked as a known bug.

**Found by** a model that read the code.
