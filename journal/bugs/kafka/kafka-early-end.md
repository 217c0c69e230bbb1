# A Kafka reader was told that it had reached the end too early

**How it showed.** A confluent-kafka program had a record acknowledged in each of 8 lanes, and then read each lane to `PARTITION_EOF` over a connection that had fetched before. In 2 of 12 rounds a lane ended before its record. A plain fetch just after an acknowledgement had too low a high watermark in 15 of 20 tries.

**Cause.** Only a connection's first fetch of a topic waited for the lanes' ends. Later ones took ends that were [up to a second old](stamped-ahead.md).

**Fix.** A fetch waits for ends that the cluster was asked for after it came. A client that assigns a lane again sends the very fetch that it sent before, so outside groups every fetch must wait. A consumer of a group waits only for a lane that it has just been given. The end that it gets later is one that the lane had while it was reading, which is all that a client with fetches in the background can rely on.

A fetch whose time runs out gets -1. Once that fetch's question is answered, the cluster is known to be running, and the next fetch is held past its wait for its own answer. Otherwise a client that waits for less than a block would never be served. At first the next fetch took the earlier one's answer, and another tester got early ends in 16 of 20 rounds with distant brokers and a short wait. `TestAFetchWithAShortWaitIsServedAndNeverGivenAnEarlierEnd` fails with that version, and the tester's case now has no early end in 40 rounds. A third tester found that readers of several topics then starved on distant brokers, since each answer counted as too old by the next fetch. That test of age now applies only to lanes that a consumer holds, and `TestAFetchOfManyTopicsWithAShortWaitIsServed` fails otherwise.

**Tests.** The two named `TestHighWatermark…CoversWhatWasJustAcknowledged` in `internal/kafka/fetch_test.go` failed in 3 of 3 runs without the fix. The first case then had no early end in 36 rounds, and no low watermark in 40 tries.

**Cost.** A fetch outside groups takes a block or two longer, and the gateway asks the cluster about a topic as often as that allows. kafka-go hangs up on a late answer, so outside groups it gets nothing while the cluster takes longer than its `MaxWait`. A fetch asks about its topics in turn, so with 20 topics and brokers 50 ms away a record took 3.6 s, against 0.5 s. On three crowded cores, kcat read a backlog of 200 MB in 5.9, 6.0 and 7.2 s, against 4.2, 4.5 and 4.8.

**Options that lost, on paper.** To raise the ends by the gateway's own acknowledgements would miss other clients' appends. To give -1 in place of each old end would keep a reader of a busy topic from ever seeing one.

**Found by** a tester, a model that did not write the code, on real processes.
