# On a slow cluster, librdkafka had records refused as it learnt of a split

A model found it, when `TestKcatKeepsEveryPromiseInTwoTopics` failed once on a very crowded machine.

**How it showed.** kcat's idempotent producer got `INVALID_RECORD` for batches from before the split, a second after it had learnt the new count. Nothing was stored twice or out of order.

**The cause.** The gateway puts a new partition's first batch off while older records of its keys may be queued in the old one. After a small batch it allowed 250 ms for the next. librdkafka has one partition in each request and five requests in flight, so it takes several appends' time to come back to a partition.

**The fix.** The wait also covers three rounds of the connection's partitions, at the time that its last request took. kcat sent 3,000 records across a split, five times with 300 or 600 ms added to each trip. Four runs had 18 to 36 records refused before, and none had any after.

**Test.** `TestANewPartitionWaitsForAClientOfASlowClusterToComeBackToTheOld` failed before.

**Cost.** A new partition's first batch can wait that much longer, up to 30 s, if its old partition is quiet and others are busy.
