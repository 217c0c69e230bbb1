# One damaged extract in the only backup blocked a topic's earlier events

**How it showed.** After a recovery from that backup, the sound events before the damage could not be read, and `declare-lost` was refused.

**Cause.** Empty brokers learnt of an extract only from the whole of the next. And they reported none as lacking until their floor had risen, which waited for that extract.

**Fix.** A broker serves the summary of an extract whose body is damaged, and its seal leads the others on. An extract counts as lacking once the agreed floor has passed its chapter.

**What remains.** If the extract's summary is gone too, nothing proves the earlier ones to other brokers. The backup must then be restored at each.

**Tests.** `TestTheExtractsBeforeADamagedOneSpreadFromTheOnlyBackup`, which still failed with only the first half of the fix.

**Cost.** None.

**Found by** an independent tester of clients' records (a model).
