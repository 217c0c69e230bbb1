# Kafka clients are not told of the loss of an undone recovery's lock

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it would show.** A recovery [decides a lock, and a second one undoes it from newer disks](../recovery/undone-lock.md). A Kafka client gets records or offsets from that lock, and its gateway hears nothing more until the second recovery. If the lane has at least as many other events there, the client goes on with no error.

**Cause.** The lock names the old history, and may lie at any depth below the second recovery. The gateway compares only the lanes' ends. Offsets that it has dated are safe, since dating takes two later blocks, which name the first recovery.

**What may fix it.** The gateway could keep a digest of the records that it has yet to date, and read them back after a recovery. It cannot if it may not read the topic, or once retention has passed them. To count all undated offsets as lost would stop every client that was busy before the outage, at every recovery.

**Test.** `TestClientIsToldOfTheLossOfAnUndoneRecoverysLock` is marked. It gives the gateway's judgement the facts, and runs no brokers.

**Found by** a model that read the code.
