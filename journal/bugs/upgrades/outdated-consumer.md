# A restart killed Kafka consumers that share a client id, and livelocked aiokafka

**How it showed.** After a restart, a consumer that had not yet heard of it got `TOPIC_AUTHORIZATION_FAILED`, which ends most programs. A consumer that fetches between JoinGroup and SyncGroup, as aiokafka does, never got an epoch and could never commit.

**The cause.** The outdated consumer's fetch was taken for that of another with the same client id, which had joined again, and its position for a seek. In the second case, two fetches of a lane that the consumer lacked ruled out its only fetching connection.

**The fix.** Neither is proof, so such a connection now gives way: it gets nothing while the lane's grant is left to any other connection. If none comes, it is taken for the consumer's after 2 s. Where that would mean refusing a seek it waits 6 s, in which an outdated client sends a heartbeat and learns better. A connection that carries the consumer's heartbeats, or whose events it has committed, never waits.

**An option that lost, on paper.** Counting no fetch during a join, and sending an empty first assignment to tell the connections apart, costs a heartbeat's interval at every join beside a reader.

**What is left.** An outdated consumer still gets the error if the owner fetches nothing for 6 s and it sends no heartbeat in that time.

**Tests.** `TestConsumerThatHasNotHeardOfARestartGetsNoFatalError` and `TestConsumerThatFetchesWhileItJoinsStillGetsItsEpoch`.

**Cost.** A consumer's first fetch waits 2 s if it seeks or has fetched while joining, and a refused seek is reported after 6 s.

**A second try at breaking it.** Two aiokafka 0.10.0 consumers with the default client id went through two kills of a real gateway, on 512 lanes. Neither stopped, and all 900 records came with an epoch.

**Found by** the models that reviewed the third release.
