# A damaged chain kept a broker from starting after a recovery gave up blocks

**How it showed.** A recovery gave up decided blocks, and one broker's `chain` file was damaged before it had a checkpoint in the new era. The broker then panicked at each start, with "a decided block does not fit".

**Cause.** Blocks that were given up stay in the vote log, and only the chain said which they were. The replay took them, and went on with the new era's blocks of the next heights. It gave no wrong answer, since the pledge's limit held execution back and each block names its era and parent.

**Fix.** The record of a carried block or an opening, of an era that the chain lacks, takes the place of the decisions from its height on. The broker did just that when it wrote the record.

**Test.** `TestABrokerWhoseChainIsDamagedAfterARecoveryReplaysOnlyWhatWasKept`.

**Found by** a model that did not write the code, by reading.
