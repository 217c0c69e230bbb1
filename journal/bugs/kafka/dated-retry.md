# The gateway took a record with another timestamp for a retry

**Closed.** No batch of a client that may be KafkaJS is taken for a retry any more, whatever its dates. The failed send is a limit in the guarantees. [The decision](../../decisions/kafka-refusals.md) names the tests that replaced those below. The rest of this file is from before that.

An independent reviewer of the journal (a model) found it.

**How it showed.** A KafkaJS send was stored and then failed. The next month's equal payment got its sequence, was acknowledged with its offset, and was lost.

**The cause.** [Numbered runs](../../decisions/kafka-runs.md) left timestamps out of a batch's note, which undid the first fix below.

**The fix.** The note of a client that may be KafkaJS digests every timestamp. That of any other has the newest timestamp and the span, and keeps its first half, so that the last release's gateway still knows its retries. A mismatch gets `UNKNOWN_SERVER_ERROR`. The last release's notes are still read, and must match in their last record's timestamp.

**Tests.** `TestEqualRecordsWithOtherTimestampsAreNeitherAcknowledgedNorStored` failed before. In the finder's script, the second send now fails.

**Cost, which is open.** A KafkaJS program that gives no timestamps has a send fail whenever its answer is lost. [Its later sends are stored](failing-for-good.md). `TestRetryThatIsDatedAnewLearnsItsOffset` and `TestKafkaJSThatGivesNoTimestampHasNoSendFailThroughKills` are marked for that.

**Equal timestamps.** Two payments can share a due date, so a repeat is now refused unless one of its records is dated within seven minutes of the present. `TestPaymentThatEqualsAFailedOneEvenInItsTimestampIsNotLost` failed before. The cost is that a KafkaJS program which backdates its records has a send fail when its answer is lost, for which `TestKafkaJSsRetryOfABackdatedRecordLearnsItsOffset` is marked.

**An attempt that failed.** Refusing every repeat was built. KafkaJS with the manual's settings then had a send fail at each of the three kills in `TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills`, and no setting could have spared it.

**What is open.** A program that gives one timestamp of the present to two equal sends, and makes the second after the first has failed, still has it taken for a retry. The log is then what it would be had the failed send never arrived, so only a program that has seen that send stored is misled. `TestPaymentThatEqualsAFailedOneEvenInATimestampOfThePresentIsNotLost` is marked.

## An argument that no fix can exist

A batch is stored, its answer is lost, and the client reaches no gateway for some seconds. In history R it then retries. In history N its program allows fewer retries, so the send has failed, and the program sends a second, equal payment at that instant. KafkaJS 2.2.4 takes the sequences back in both, and builds both requests with the same code and clock. Tries that reach nobody leave no trace. So the gateways and the cluster see the same bytes at the same times, whether or not the program gives timestamps.

| Answer | R | N |
|---|---|---|
| Acknowledge, and store nothing | Right | A payment is lost |
| Store | A payment is doubled | Right |
| Refuse | A send fails | A send fails |
| Wait, or have it retry | The same request comes again | The same request comes again |

The pauses between further retries tell nothing, since the program sets them, and a `multiplier` of 1 makes them equal. So no gateway spares both histories. With equal timestamps of the present this one serves R, since to refuse would fail every retry of a stored batch. With others it refuses.

An independent reviewer (a model) broke this for the lost payment: on paper, refusing a possible KafkaJS client's repeat even when its timestamps are equal loses and doubles nothing, and the failed retries are only a cost. So it is open. An independent reviewer (a model) tried correlation ids, timing and a forced new epoch to spare the retry its failure, and found no fix.

## Before that

**How it showed.** A KafkaJS standing order sent `rent 900` with its due date as the timestamp. February's was stored, but its send failed. March's got February's sequence, was acknowledged with February's offset, and was never stored. So was a record with the header `id=7`, in place of the same record followed by one with the key `id` and the value `7`.

**The cause.** The comparison left out timestamps, since KafkaJS dates each retry anew. Its digest also did not mark where a record ends.

**The fix.** A retry must repeat its timestamps. Equal records with others get `UNKNOWN_SERVER_ERROR`, and the gateway logs the cause. A new producer may then send them. The digest counts each record's headers.

**Why nothing better exists.** After any failed try, KafkaJS takes back the batch's sequences and asks for metadata. It then either tries again, or fails the send and goes on to the program's next. If that is an equal record with no `timestamp`, the two requests have the same id, epoch, sequence and contents, and a date from the same clock. How many tries the client has left is on no wire, since tries that reached no gateway count too. So the gateway must answer both alike. An acknowledgement loses the new record, and storing doubles the retry, which leaves a refusal.

**An attempt that failed.** At first two dates could differ if each was within 15 minutes of its record's arrival. That spared KafkaJS's retries, and still lost an equal record of the present.

**Tests.** Those of `appender/dated_retry_test.go` (deleted in eb47632d).

**Cost, which is open.** A KafkaJS program that gives its records no `timestamp` has a send fail whenever the answer to a stored batch is lost or times out, and must then replace its producer. `TestKafkaJSThatGivesNoTimestampHasNoSendFailThroughKills` is marked for that, and the other KafkaJS tests give timestamps, as the manual says. Any other client that dates a retry anew is refused in the same way, [as sarama 1.45 and 1.46 are](sarama-redated-retry.md).

**What is left.** If the program gives two equal records one timestamp, and keeps its producer after the first has failed but was stored, the second gets the first one's offset. The log then has that record in every field, but once.

**Why no gateway can mend that.** A record is stored, and the gateway is killed before it answers. In one history it is back before KafkaJS's last try. In the other it is back just after, and the program sends its equal record. The tries between reach nobody, and the program sets their number and pauses. So the new gateway gets the same connection, the same requests for versions and metadata, and the same batch, at the same time. Storing it doubles the first history's record, and acknowledging it loses the second's. A refusal harms neither log, but it fails every KafkaJS send whose answer was lost, which is the one case that `idempotent: true` is set for.

**Found by** a tester, a model that did not write the code, on real processes.
