# Kafka consumers go on in a group that was deleted and made again

**Closed.** `tallylog group delete` now refuses a group that has workers, unless it is forced, and `proposals.txtar` tests that in place of the marked tests below. A consumer whose gateway is down has no worker, so it can still join a group that was made again meanwhile, as it would in Kafka.

**How it showed.** A group was deleted and at once made again. Consumers of librdkafka, kafka-python, franz-go, sarama and kafka-go joined the new one and got its events, with no error for their programs. Go workers stop.

**Cause.** The consumer's worker did stop, but the gateway then told the client that it was no member. Clients answer that by joining again, and a join shows an error only while no group has the name.

**An attempt that failed.** The gateway remembered the ids of such consumers, and answered their joins and later requests with `INVALID_GROUP_ID`. Five clients then committed nothing in the new group. But a tester, a model that did not write it, showed that librdkafka with `cooperative-sticky` kept its lanes and went on fetching as a plain reader. It got all 100 new payments with no epoch, beside the new group's consumers, so a program with no fence would settle them twice. That is worse than the bug, and the fix was undone. kafka-go, and franz-go under KIP-848, had joined the new group all the same.

**It is open.** A join after an error looks just like a new consumer's, and a fetch names no consumer. `TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain` and `TestAConsumerIsNotLedIntoAGroupThatWasMadeAgainWhileItsGatewayWasDown` are marked.

**Found by** a model, and then shown on real processes.
