# After an outage of a slow cluster, kcat stored nothing

The audit found this, with seed 8 of its run with kcat, on a machine at a load of over 500. It is open, and no fix was built.

**How it showed.** All 1,985 records failed with `Local: Message timed out`, and none was stored, which the check forbids. None had been acknowledged.

**The cause, as far as it is known.** By its log, kcat first sent batches as the outage began. librdkafka hangs up when a record in flight expires, and then sends its oldest ones first. So its later connections lasted about a second. The gateway gives up the unsent batches of a client that has hung up, so a cluster that needs longer than that probably stores none.

**Test.** `TestKcatStoresWhatItIsGivenAfterAnOutageOfASlowCluster` is marked. A second on each trip to a broker stands in for the load. In three runs kcat's log showed the same hang-ups, and none of the 500 records from after the outage was stored. It has not been run without that delay.

**A wrong guess.** librdkafka's growing wait between connections is not the cause, since one of those runs held it to 200 ms.
