# A move of offsets that was refused was reported as done

An independent reviewer of the journal (a model) found it. The last section tells how it showed.

**The fix.** KafkaJS's `setOffsets` hides every outcome of its commit, but first fails unless the group's state is `Empty`, and shows that state. So a client that gives no name and has its version of the request is shown a state that says why. `TestKafkaJSIsToldThatItCannotSetOffsets` failed before.

**Cost.** A KafkaJS program that compares a group's state with `Empty` must look at its members instead.

**Records with `acks=0`.** Their refusals are now counted in `kafka_errors_total`, as `TestRefusalWithoutAcknowledgementIsCounted` checks. The protocol has no answer for them, and hanging up [lost later records](../../decisions/kafka.md#records-that-get-no-answer). So the client is still not told, and `TestAClientCanTellThatARecordWithoutAcknowledgementWasRefused` is marked.

## Why no fix can exist

With `acks=0` a client reports success when it has written the request, which is before the gateway can read it. So nothing that the gateway does afterwards can change that report. On real processes, a proxy dropped such a request and hung up, as Kafka does. librdkafka 2.0.2 and KafkaJS 2.2.4 both reported that send and the next as done. kafka-go does not read the connection at all. Waiting tells no more, and the gateway cannot refuse such clients beforehand, since nothing shows `acks` before the first batch.

Closing only the gateway's half of the connection would pass the marked test, and tell no program which record failed. Behind a proxy that then closes both halves, it would lose sound records.

An independent reviewer (a model) tried resets, a closed receive window and errors in later metadata, none of which changes the report of a write that is already buffered, and found no fix.

## Before that

**How it showed.** KafkaJS's `admin.setOffsets` joins the group, commits a lower offset and leaves. It reported success, and the gateway logged nothing.

**Cause.** A group's offset never moves back, and a commit below it was answered as a success. It must be for ordinary consumers, whose commits can come out of order, and which may seek back and handle records again.

**Fix.** Such a commit is logged and counted. It is refused if the consumer's caller has never fetched the lane, which is so of a tool and of no consumer that has anything to commit.

**What is left.** On real processes KafkaJS 2.2.4 now logs the refusal of a move back, and its call never returns. It still reports success for a move forward, which gets `REBALANCE_IN_PROGRESS`. A harsher error would also reach kafka-python, which commits from an answer that it kept through a restart before it fetches again. The manual's table of clients says so.

**Test.** `TestCommitBelowTheGroupsOffsetIsCountedAndIsRefusedToATool`.
