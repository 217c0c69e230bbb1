# Kafka consumers went on in a group that was deleted and made again

**How it showed.** A group was deleted and at once made again. Consumers of librdkafka, kafka-python, franz-go, sarama and kafka-go joined the new one and got its events, with no error for their programs. Go workers stop.

**Cause.** The consumer's worker did stop, but the gateway then told the client that it was no member. Clients answer that by joining again, and a join shows an error only while no group has the name.

**Fix.** The gateway remembers the ids of consumers whose workers stopped for that reason. It asks them to join again, since clients hide a heartbeat's errors, and answers that join and all their later requests with `INVALID_GROUP_ID`.

**Test.** `TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain`. On real processes, librdkafka, kafka-python, KafkaJS, franz-go and sarama now committed nothing in the new group.

**Cost.** A program that is meant to go on in the new group must be started again.

**What is open.** kafka-go's `Reader` hides the error and drops its id, and its next join is just like a new consumer's. A consumer also still goes on if its session had ended before the deletion, or if the gateway restarts. That needs the group's id on the roll, and a question to the cluster before any client is told that it is no member, which would wait during an outage. It was not tried. `TestAConsumerIsNotLedIntoAGroupThatWasMadeAgainWhileItsGatewayWasDown` is marked.

**Found by** a model, and then shown on real processes.
