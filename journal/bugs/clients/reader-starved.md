# A Kafka reader outside groups could wait for good

**How it showed.** A lane had 10 events, of which a stopped group had committed 5. `kcat -C -e` still had 5 after 45 s, while consumers of another topic came and went. So did confluent-kafka with `assign()` and the group's id. Neither got an error.

**The cause.** [The probation](../kafka/commit-without-epoch.md) started again, with no bound, whenever a member with the same client id left any group or was unknown. A commit with no member id counted as that, and librdkafka repeats one every 5 s. A connection also took over the time of any closed one at its offset, even if that was shorter than its own.

**The fix.** Only the topic's own groups count, and only requests that name a member. They extend the probation to at most 12 s of fetching, so a consumer that hears within 6 s still has 6 s to join. Time that is carried over never sets a connection back, and follows a reader that has been served committed events. The refusal of a commit now goes by when a connection began to ask, and not by when it was first served, so it covers a consumer that joins later still.

**Tests.** Those of `consumer/probation_test.go` (deleted in 4db96d81). On real processes, both readers had all 10 events in 7 s.

**Cost.** A consumer that hears only after 6 s has less than 6 s more in which to join.

**Why no fewer readers wait.** A program that stops after 4 idle seconds still misses the uncommitted events, though each answer has the true high watermark. These ways to spare it lost on paper, since each serves some outdated consumer, whose payment is then lost:

- A gateway that has run for long may still meet a consumer that was paused through its restart. The cluster has forgotten that worker by then.
- A connection that starts below the committed offset may be a consumer's that has gone back, or whose successor has committed since.
- A connection that first asks for a lane's offsets may be kafka-go's, which does so whenever it dials.

An error in place of the wait would either be retried in silence or stop every reader.

**Found by** a tester, a model that did not write the code, on real processes.
