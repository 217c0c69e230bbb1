# A Kafka fetch that waited through a recovery was refused a topic that lost nothing

**Closed** by [`--after-recovery`](../../decisions/kafka-callers.md#recoveries). The code and tests that are named below are gone.

**How it showed.** With the brokers' answers delayed, `TestConsumersAreRefusedATopicOnlyIfARecoveryGaveUpWhatTheyHadOfIt` found the consumer of an unharmed topic refused with `TOPIC_AUTHORIZATION_FAILED`, which ends most programs.

**Cause.** The gateway reads a lane with a reader of its own. That fails once a recovery gives up any block that it has seen, even one with nothing for its topic. The gateway passed the error on to the fetch in hand, though its own judgement of the topic found no loss.

**Fix.** On that error the gateway first follows the recovery, and then answers with an error that clients retry. The next fetch gets the gateway's judgement of what its clients had. If the brokers name no recovery, or cannot be asked within the timeout, the refusal stands.

**Test.** `TestAFetchThatWaitsThroughARecoveryIsNotRefusedATopicThatLostNothing` failed in three runs of three without the fix.

**Cost.** Such a fetch waits for one request to the cluster.

**Found by** a model that slowed the tests.
