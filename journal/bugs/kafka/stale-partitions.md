# In an outage the gateway gave a count of partitions of any age

An independent tester of the gateway (a model) found it.

**How it showed.** kcat read two of a split topic's four lanes, and exited with 0.

**The cause.** After a second's wait, every question about the configuration was answered from the last one known.

**The fix.** They all wait for the cluster. If the gateway's timeout passes, it hangs up on a request for metadata.

**An attempt that failed.** It first answered `LEADER_NOT_AVAILABLE`. In an outage of 40 s, librdkafka then told its consumer that the topic does not exist.

**Test.** `TestMetadataInAnOutageNeverGivesTheCountFromBeforeASplit`. The old gateway answered in the outage. The script passes.

**Cost.** Tools cannot list topics, settings or groups during an outage.
