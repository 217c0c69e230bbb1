# Producers that follow the manual were refused for good

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. There are no names to run out of, and an unknown producer goes on from its sequence.

Both causes were fixes that ruled out a copy by refusing more. The rule for what cannot be had both ways is this. A payment that is stored twice is worse than a clear refusal. But a sure refusal of programs that follow the manual is worse than a copy that takes a program which breaks Kafka's own protocol.

## An old producer in a lane that it had not used

**How it showed.** A KafkaJS and an aiokafka producer wrote throughout, while short jobs used up the 2,048 names. After an orderly restart, each got `UNKNOWN_SERVER_ERROR` in every lane of another stripe, until it was replaced. The third release served them.

**Cause.** For [a client that may date a retry anew](sarama-redated-retry.md), [the horizon](gateway-limits.md) went by the producer's id alone, and so covered every producer older than a forgotten one.

**Fix.** The horizon goes by dates again. If such a client's first batch in a lane passes it only by its date, the gateway looks for the first try, which would be an event of its own member with the same contents and a date within the horizon. It refuses the batch if it finds one. If it may not read the lane, or the lane keeps over a million events, it serves only a producer that has stored a record dated after the horizon under one of its names, since that producer has gone on from its earlier sends. For such a producer it reads only the last 65,536 events. aiokafka keeps its dates, and is now known by its default client id.

**Options that lost, on paper.** A note of just which producers were forgotten has no room in a cursor, and released gateways would not write it. A name cannot be kept until its answers are known to be read, since a client that hangs up after its last answer looks like one that lost it.

**Tests.** Those named `TestOldProducerThatMayDateAnew…` in `appender/forgotten_retry_test.go` (deleted in eb47632d), and `TestAiokafkaIsKnownToKeepItsDates`. On real processes both producers were served in empty lanes, in filled ones and on a topic that the gateway may not read.

**Cost.** The look is made once for each lane of such a producer, and its speed was not measured. Two refusals are left. One is of a first record that equals an older one of the member's, which an id in each payment rules out. The other is of a producer that has stored nothing since the horizon, in a lane that cannot be read. It sends just what a retry would, and `TestQuietProducerThatMayDateAnewIsServedByAGatewayThatMayNotReadAfterNamesWereReused` is marked for it.

**The copies that are left.** Each takes a program that gives no timestamps, against the manual, and a lane's first batch whose answer is lost and whose retry comes only after its name was reused and the gateway restarted. Besides, the first try must have been trimmed, or be out of reach while the producer has stored a later record, as it can with sends side by side. Refusing on every trimmed topic would refuse each quiet producer there. Kafka too stores a first batch again once it has forgotten the producer.

**A copy that this fix brought, mended in part.** A tester had KafkaJS send a second record while the first was waiting for its retry. The second took the first's sequence and was let in, and the retry then came as the next batch and was stored again, even with a timestamp. The look is now also made for a later batch that is dated within the horizon, once its producer has stored one beyond it. `TestRetryThatANewRecordOvertookIsNotStoredAgainAfterItsNameWasReused` shows that. The next tester put 70,000 events between the two tries, and the overtaking record passed for a sign that the producer had gone on. Such a batch is now refused unless the whole lane can be read, as `TestRetryThatANewRecordOvertookIsNotStoredAgainInABusyLane` shows. With no timestamps, nothing sets the retry apart from every other batch, and to look before each would refuse every equal of an old record for good. `TestRetryThatANewRecordOvertookIsNotStoredAgainThoughItWasDatedAnew` is marked.

## A new epoch of a client that gives no known name

**How it showed.** librdkafka under another software name had one record expire, and then all of 40 later ones refused, on a trimmed topic and on one that the gateway may not read. aiokafka 0.10, kafka-python 2.3 and KafkaJS 2.2.4 had none refused in the same run, since they start no new epoch.

**Cause.** The gateway took it for a client that both dates retries anew and keeps to no window, so it had to read all that the producer had ever stored. A released gateway's cursor, whose counts may have wrapped, could make the refusals endless for any client that may date a retry anew.

**Fix.** A record that is dated after all of its producer's stored ones can be a copy only if it was dated anew. For that, the gateway counts on Kafka's window and on a released cursor's counts. Other records are judged as before.

**Tests.** Those of `appender/redated_epoch_test.go` (deleted in eb47632d). On real processes none of the 40 was then refused on the trimmed topic, and ten on the other.

**Cost.** A client that dates a retry anew can get a copy if it also leaves over ten answers unread, where Kafka allows five, or if a released gateway's count passed a multiple of 16,777,216 within its window. `TestUnknownClientThatLeavesOverTenAnswersUnreadAndDatesAnewHasNothingStoredAgainInANewEpoch` is marked for the first.

**Found by** a tester, a model that did not write the code, on real processes. The model that was fixing the first found the second.
