# After an outage of a slow cluster, kcat stored nothing (open)

The audit found this, with seed 8 of its run with kcat, on a machine at a load of over 500. It is only partly fixed.

**How it showed.** All 1,985 records failed with `Local: Message timed out`, and none was stored, which the check forbids. None had been acknowledged.

**The cause, as far as it is known.** By its log, kcat first sent batches as the outage began. librdkafka hangs up when a record in flight expires, and then sends its oldest ones first. So its later connections lasted about a second. The gateway gave up the unsent batches of a client that had hung up, so a cluster that needed longer than that stored none.

**Test.** `TestKcatStoresWhatItIsGivenAfterAnOutageOfASlowCluster` failed before the fix, as did `TestANumberedBatchIsStoredThoughItsClientHangsUpFirst`. A second on each trip to a broker stands in for the load. In three runs kcat's log showed the same hang-ups, and none of the 500 records from after the outage was stored. It has not been run without that delay.

**A wrong guess.** librdkafka's growing wait between connections is not the cause, since one of those runs held it to 200 ms.

**The partial fix.** A request whose batches are all numbered goes on after its client has hung up, until its own timeout or the gateway's stop (`orphans.go`).

That alone failed `TestRecordsSentAgainUnderNewEpochsInAnOutageAreStoredOnce`. A batch of an abandoned epoch landed first after the outage, so the client's live try was refused as its twin. A batch therefore gives way to its producer's next connection if the cluster has answered nothing in between. Giving way always lost on paper, since a slow cluster would again store nothing.

**What remains.** The test then failed in CI, and in 2 of 20 runs on a crowded machine, with 167 to 408 of the 500 records stored. kcat's logs show why. A new connection's first batch took 7.3 s where it was answered, probably since it needs a session, a relay and a second try for its new epoch. librdkafka waits up to 10 s between connections, so its records seldom have that long left. In 17 of the 20 runs it got no answer after the outage. Records were stored only because they outlived their connection, and those that expired between two connections were never sent.

A producer's next connection could take over its session, and so save most of those round trips. That is not built. The test is marked again, as one that fails sometimes.
