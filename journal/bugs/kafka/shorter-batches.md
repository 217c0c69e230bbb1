# librdkafka had records stored twice in a new epoch's shorter batches

An independent reviewer of the journal (a model) found it. The last section tells how it showed, and its cause.

**The fix.** A note now has a window that holds all its batch's timestamps. A batch that opens an epoch is stored at once if none of its timestamps is in the five windows. Otherwise the gateway reads those batches back, and refuses it if one has an equal record. It also refuses if it cannot read them. The batch names the entry that was judged, so nothing can land in between.

**An option that lost, on paper.** With no windows, a gateway that may not read would refuse every new epoch for ever, and one that may would read five batches of each lane every second while records expire.

**Tests.** `TestANewEpochsBatchFromInsideAStoredOneIsRefused` failed before, and the finder's script passes. The simulation's clients now cut each epoch's batches to another length.

**A bug in the first attempt.** A batch that a split had let others overtake got `INVALID_RECORD` before any comparison, which says that it is not stored. A tester (a model) found that with librdkafka. It now gets `UNKNOWN_SERVER_ERROR`, as `TestAnOvertakenBatchThatMayRepeatAStoredOneIsNotCalledUnstored` checks.

**A second bug in it.** A gateway that may not read refused new records for their timestamps alone, as did any after a split had moved a batch. Each now keeps a hash of the last four million such records that it has sent. `TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpoch` and `TestANewRecordOpensAnEpochAfterABatchThatASplitMoved` failed before. That takes up to 32 MiB for each user, and a hash of each such record, whose time was not measured. In a private topic it does not help an id from before the fifth rules, for which `TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpochOfAnIDThatIsNotRandom` is marked.

**Cost.** A gateway that can neither read a batch back nor remember it refuses a new record that is dated within a window. A batch that the last release stored has no window, so only its last record is sure to be found. That release in turn finds no copy of what this one stored, so a member's gateways should be replaced together.

## An argument that no fix can exist

Two refusals of sound batches stay marked.

**`TestEqualOfAnAcknowledgedRecordIsStoredInANewEpochOnAnotherConnection`.** A connection breaks just before or just after the client has read an answer. librdkafka then opens an epoch with the same record in the first case, and with an equal one of the same millisecond in the second. Storing doubles the first, acknowledging loses the second, and waiting shows nothing.

**`TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpochAfterARestart`.** That gateway must decide whether a record is among up to 327,680 that it may not read, and that brokers cannot open. With no error either way, that takes a digest of each of them, for each of 131,072 pairs, which no checkpoint can hold. Any smaller note must refuse some new records or double some old ones. This assumes that the digests are not stored with the events, which would be a new format, and would let a writer test guesses at them.

An independent reviewer (a model) broke this for the gateway that may not read: on paper, digests can be stored with the events in a new format, and keyed by the producer's secret id so that no other writer can test guesses. So it is open. An independent reviewer (a model) tried TCP's acknowledgements and the new epoch's sequences for the equal record, and found no fix.

## Before that

**How it showed.** librdkafka 2.14.1 had its defaults and `enable.idempotence=true`, and reached real processes through a proxy. Both of two runs went like this:

| Time | The client sends | What happens |
|---|---|---|
| 0 to 300 s | `[1 2] [3] [4]` in epoch 0 | Nothing arrives |
| 300 s, when record 1 expires | `[2 3 4]` in epoch 1 | It is stored, and its answer is lost |
| 315 s, when record 2 expires | `[3] [4]` in epoch 2 | Both are stored again, and reported as delivered |

Version 2.0.2 sent the same batches to the release before [numbered runs](../../decisions/kafka-runs.md), which refused the last two. In three runs against the new gateway, its timing gave other batches. Three runs of two or three minutes with random faults and a timeout of 5 s doubled nothing in either version.

**Cause.** A record that once began a batch remembers where that ended, even after it has been sent inside a longer one. So a new epoch's first batch can lie wholly inside a stored one, whose note marks only its last record.

**Options,** all on paper.

| Option | Verdict |
|---|---|
| Mark the first record too | The batch can be any one of 65,536 records |
| Mark every record | The state would grow with the records, and not with the batches |
| Refuse what is dated within a kept batch | It is a guess, and a program with fixed timestamps would be refused for ever |
| Read the five kept batches, whose offsets are known | It is exact, but only with the role `reader` and while retention keeps them. Each new epoch would wait for a read of each lane, and librdkafka opens one every second while records expire |

**Remedy.** With `message.timeout.ms=0` no record expires, so no outage opens an epoch.

**Found by** a model that did not write the code, from the client's source and then on real processes.
