# A consumer was not told that it had events of an undone recovery's lock

**How it showed.** A reader took an event from [a lock that a recovery had just decided](undone-lock.md), before any block named that recovery. A second recovery went on from newer disks, which held another block of that height. The reader went on with no error.

**Cause.** A consumer compared its last events with the brokers' only if they were within two blocks of the recovery. No list has the first recovery, and the lock may lie at any depth below the second.

**Fix.** After any recovery, a consumer compares the running hash of every lane that it has verified, and waits until the brokers have answered.

A worker has often left a lane so long ago that its place there has expired, and nothing is left to compare. To stop it would stop most workers at a recovery that lost nothing. So such a lane counts as kept if f+1 sources had gone two blocks past those events and named no recovery, which shows that the block was no old lock. Otherwise the consumer stops with `ErrHistoryLost`, and says that the brokers cannot tell. The other lanes are still compared.

An earlier attempt went on in silence when the brokers could not compare for 10 s. To wait for every lane [hung workers](gap-hangs-worker.md), so after that time the lanes that the sources had passed count as kept.

**Tests.** `TestAReaderThatTookAnEventFromALockThatAnUndoneRecoveryDecidedIsTold`, `TestAConsumerStopsIfARecoveryFarAboveItsEventsLacksThem`, `TestAConsumerWhosePlaceHasExpiredGoesOnOnlyIfItsSourcesHadPassedIt` and `TestAConsumerWaitsWhileItsLastEventsCannotBeCompared` each failed without the fix. On real processes a reader and a worker went on through a recovery that lost nothing, with seven, four, three and none of the seven brokers on the third release.

**Cost.** Every consumer makes one query after a recovery, or a few if retention has removed those blocks. One that was cut off just after an event, and whose place has expired since, stops though it may have lost nothing.

**What is left.** The brokers on the newer disks may serve the consumer before the second recovery. Their heights then seem to pass the lock, and if its place has expired too, or the brokers cannot compare for 10 s, it is not told. To count only the very connections that brought the event would stop a worker for any lane that it had left as a source or its session ended. `TestAConsumerIsToldOfAnUndoneLockThoughItsPlaceHasExpired` is marked as a known bug.

**Found by** a model that read the code.

## Closed by eras

A consumer's place names its era, and sources of another era count for nothing, so their heights can no longer seem to pass the lock. What cannot be compared counts as lost. The test is `TestAConsumerIsToldOfAnUndoneLockThoughItCannotCompare`. See [the signed chain](../../decisions/signed-chain.md).
