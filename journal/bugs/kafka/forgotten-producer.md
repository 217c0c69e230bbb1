# A forgotten producer's retry was stored again

This is row K4 of the list of known faults. An independent reviewer of the journal (a model) found it.

**How it showed.** A producer with no entry went on from any sequence, so a batch that was retried after an idle day was stored twice.

**The fix.** Such a batch is refused if it continues a partition, unless its first record is dated too near the present to have been forgotten. The gateway then also refuses that partition's old records in later epochs.

**Options that lost, on paper.** Refusing every forgotten producer would fail each program's first sends after a quiet weekend. A date in the id would take a third of the random bits that keep a private topic's notes secret.

**Test.** `TestAForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries` failed before.

**Cost.** A producer that backdates its records must be replaced after an idle day.

**What is open.** A partition's very first batch looks like a new producer's, for which `TestAPartitionsFirstBatchThatIsRetriedAfterADayIsStoredOnce` is marked. A retry that is dated in the present passes too. `TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID` is marked for [a new id](renumbered-records.md), and `TestRecordFromOverFiveBatchesBackIsNotStoredAgainInANewEpoch` for a client that leaves more than Kafka's five batches unanswered.
