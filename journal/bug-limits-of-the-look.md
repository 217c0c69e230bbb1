# Where the gateway's look for a new epoch's copies falls short

These were found in a check of [the look in the lane](bug-endless-refusals.md). All are open, and each has a marked test in `internal/tool/kafka/appender`. The tests give written batches to the appender, and no stock client was run.

**A client that comes back from another gateway.** A producer writes through one gateway, and goes on through a second, whose answer it never reads. It then comes back to the first in a new epoch, which stores the record again. The second gateway went on under the first one's producer name. A listing leaves out the names that the process has taken, so the first goes by its old cursor and does not look for the later records. Opening each earlier epoch's name again before a look would show the true cursor, at one ordered request for each epoch, and was not built. The test is `TestRecordThatAnotherGatewayStoredIsNotStoredAgainByTheFirstInANewEpoch`.

**More than ten unanswered batches.** If a client repeats eleven unanswered batches in a new epoch, the first is stored again with no error. That happens on the same connection, on a new one and after a restart. The gateway remembers ten batches and looks for ten, but lets a connection have 64 requests on their way. Kafka itself allows an idempotent producer five. The test is `TestFirstOfElevenUnansweredBatchesIsNotStoredAgainInANewEpoch`.

**A count that wraps.** A cursor keeps 24 bits of a lane's sequence, and the look takes them for the number of the epoch's events. Just after each 16,777,216th record it therefore covers too few, and a batch from before that point is stored again in a new epoch. The test writes such a cursor in place of the records. It is `TestBatchInWhichTheCursorsCountWrapsIsNotStoredAgainInANewEpoch`.

**Dates out of order, out of reach.** If a record is trimmed or over a million events back, and the producer's later ones have an older date, the look takes it for new and stores it again. The tests are `TestRecordThatIsDatedOutOfOrderAndTrimmedIsNotStoredAgainInANewEpoch` and `TestRecordThatIsDatedOutOfOrderAndOutOfReachIsNotStoredAgainInANewEpoch`.

**A client that stays in its epoch.** Only a later epoch tells the gateway that a refused batch was dropped. If a client gives the same sequence to its next payment instead, a gateway that may not read refuses each one that is dated no later than the last stored record. All 50 were refused behind one stored record. The test is `TestRefusalsEndForAClientThatStaysInItsEpoch`.

**What held.** A model client, which is not kept, sent distinct payments with at most five batches unanswered. At random it lost answers, let records expire and had its gateway restarted. Its dates were equal, rising or random, and in a quarter of the runs the gateway could not read. In 36 short runs with one gateway, nothing acknowledged was lost or misplaced, nothing was doubled or reordered, and a gateway that could read refused no batch that began with a new record. With two gateways, 7 of 48 runs stored a copy when the gateways did not see the hang-ups, and none of 24 when they did. The first test above came from those seven, and it fails although the hang-ups are seen.

**Found by** a model that tried to break an earlier fix.
