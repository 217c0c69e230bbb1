# Kafka consumers went on in a group that was deleted and made again

**The fix.** A consumer may join by a name alone only if that has never stood for another group. Otherwise it gives `NAME@ID`, which only a program that was set up anew does. The tags in member ids and epochs, the minute's wait and two traces are gone. A KafkaJS consumer that was cut off for 75 s had handled all 20 payments twice, and now stops with `INVALID_GROUP_ID` after 20.

**The same mistake elsewhere.** A short name can also pass between a member's own group and a voted one. And a member's deleted groups shared one entry, so after any deletion every later name of its own would have needed an id. Under the seventh rules that entry has a Bloom filter of 1 KiB, and a voted group lists the members who had its name. An entry for each name lost on paper, since a member could add them for ever, and a bounded list would in the end make every name count as used.

**An option that lost, on paper.** The answer to FindCoordinator has room for the id, where a classic join's has none. But a consumer that is refused there never hears that it is no member, and goes on fetching as a reader. So a classic consumer's id is in the gateway's log.

**Tests.** Those of `deleted_group_test.go`. `TestAConsumerThatDroppedItsMemberIDIsNotLedIntoAGroupThatWasMadeAgain` took over the marked test's minute, which failed before. `TestAnEpochBeginsWithAZeroByteInEveryGroup` went with the tags, since epochs count from 1 again.

**Cost.** A program that was stopped on purpose needs the id too. Nothing shows which own groups were deleted before the seventh rules. That member's later own groups all need ids, and [so do voted groups](own-name-passes-to-voted.md).

## The first fix

An independent reviewer of the journal (a model) found it. A gateway with `--unknown-groups` that had restarted even made the group again for them.

A classic member id ends with its group's id, and a KIP-848 epoch has one of 509 tags of it in its high bits. A client shows that as it is told that it is no member, so it still drops its lanes, which the failed attempt below did not bring about. Its caller is then refused any other group of that name, until it has not asked for a minute.

**Tests.** Those of `deleted_group_test.go` failed before. On real processes, librdkafka's eager and cooperative consumers reported the refusal, and got none of the events that were appended after it.

**Cost.** A join takes one more round trip.

**A client that drops its id** still joined as a new program would. A tester (a model) showed that of KafkaJS, which starts itself again if its gateway stays down. Under the sixth rules each consumer now leaves traces in the cluster of its client id with its group's name, and with its id. A gateway that has not met a client id, and finds only the first, refuses it until it has not asked for a minute. `TestAConsumerThatDroppedItsMemberIDIsNotLedIntoAGroupThatWasMadeAgain` failed before. At first, the refusal of a namesake that had kept its id did not count, as `TestAConsumerThatDroppedItsMemberIDIsRefusedAfterANamesakeThatKeptItsOwn` showed.

A join takes two blocks more, and a client id's first up to four. A program that was stopped on purpose is refused too at a new gateway, for a day, and so is another with its client id.

**What that left open.** A consumer that drops its id is still let in by a gateway that has met its client id, and has not refused that within a minute. So it is if a namesake has joined the new group. One that is cut off looks like one that was stopped. `TestAConsumerThatIsCutOffForAMinuteIsNotLedIntoAGroupThatWasMadeAgain` is marked.

## An argument that no fix can exist

The gateway is down while a group is deleted and made again. In one history KafkaJS has restarted its consumer by itself meanwhile. In the other the operator has started the program anew, on purpose, on the same host. Both send a join with no member id, and the same client id, at the same time. Admitting it leads the first into the new group. Waiting changes nothing, since both retry. Refusing both for a time fails as soon as the first is cut off for longer. Refusing both for good stops the sound program, and needs each client id that a deleted group has ever had, for ever. That amounts to never using a name twice, which an operator can choose already.

An independent reviewer (a model) broke this: on paper, a Kafka consumer could be made to name a group whose name was used before by its name and id, which only a program that was set up anew would do, and which needs no list of client ids. So it is open.

## Before that

**How it showed.** A group was deleted and at once made again. Consumers of librdkafka, kafka-python, franz-go, sarama and kafka-go joined the new one and got its events, with no error for their programs. Go workers stop.

**Cause.** The consumer's worker did stop, but the gateway then told the client that it was no member. Clients answer that by joining again, and a join shows an error only while no group has the name.

**An attempt that failed.** The gateway remembered the ids of such consumers, and answered their joins and later requests with `INVALID_GROUP_ID`. Five clients then committed nothing in the new group. But a tester, a model that did not write it, showed that librdkafka with `cooperative-sticky` kept its lanes and went on fetching as a plain reader. It got all 100 new payments with no epoch, beside the new group's consumers, so a program with no fence would settle them twice. That is worse than the bug, and the fix was undone. kafka-go, and franz-go under KIP-848, had joined the new group all the same.

**It is open.** A join after an error looks just like a new consumer's, and a fetch names no consumer. `TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain` and `TestAConsumerIsNotLedIntoAGroupThatWasMadeAgainWhileItsGatewayWasDown` are marked.

**Found by** a model, and then shown on real processes.
