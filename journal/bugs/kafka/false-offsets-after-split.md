# Producers were told other records' offsets after a split

An independent tester of the gateway (a model) found it.

**How it showed.** librdkafka, sarama and kafka-go reported the offsets 0, 1, 2 and so on for records that a split had moved.

**The cause.** The batch's base offset was -1, and they add each record's place to it.

**The fix.** The base is minus the number of records, so every sum is negative.

**Test.** `TestABatchForAnEarlierCountIsPlacedAgainAndStoredOnce` now wants that, and failed before. The script passes.

**Cost.** A program must take any negative offset for none, and not only -1. No attempt failed.
