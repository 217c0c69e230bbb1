# A pattern consumer died with no reason, or was stopped by other members' topic

An independent tester (a model) found both.

**The reason.** Under KIP-848, 13 of 13 librdkafka consumers got "Fatal error: Invalid request" when their pattern came to match a new topic. The gateway sent each to look for its coordinator only once, and that question waited 558 ms behind a fetch while the client joined again. It now does so until the reason has been fetched, or for 5 s. The longer interval between librdkafka's heartbeats had already hidden the race from the tester's script. `TestLibrdkafkaIsSentForTheReasonOfARefusal` used to require the bare refusal at the second join. It now requires it after 5 s and not before, and so failed before the fix.

**The topic.** A topic that only two other members might use matched a consumer's pattern, and it then got 0 of 50 payments. As in Kafka, the list of all topics now leaves out those that the profile may neither read nor write. A pattern under KIP-848 matches only those that it may read. `TestNoPatternMatchesATopicOfOtherMembers` failed before. `TestConsumerWhoseSubscriptionStopsFittingIsToldAndLeaves` now makes its new topic readable, since one with no readers no longer matches.

**Cost.** Tools no longer list such topics through that gateway, though they can ask for one by name. A topic that the profile may only write is still listed, so it still stops a classic consumer whose pattern matches it.
