# A lost step hid the whole archive, once it was the oldest on the brokers

**How it showed.** Proofs called archived events lost, archived times had no cut, and ledgers left out all archived entries.

**Cause.** A search that came to a lost step took what it sought to be in that step, without asking whether it lay below the floor. And a ledger went on from the step's predecessor in the vote, which has none for the oldest.

**Fix.** The search now compares with the floor's offsets and time first, and the ledger goes by the floor.

**Tests.** `TestWhatCameBeforeTheOldestKeptStepIsNotLostWithIt`. The ledger was checked on real processes only.

**Found by** an independent tester of reads (a model), on real processes.
