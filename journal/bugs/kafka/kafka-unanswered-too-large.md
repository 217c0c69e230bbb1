# With `acks=0`, one record took the rest of its batch with it

**How it showed.** A batch for a private topic had a record that was under 1 MiB, but over it once encrypted. The records before it were stored, and all after it were dropped with one warning.

**Cause.** The decoder skips a record that no event can hold, but does not know what encryption adds. The appender does, and stopped at the first record that did not fit.

**Fix.** With `acks=0` the appender skips that record alone, and logs its size. A batch that is answered is still refused whole.

**Test.** `TestARecordThatEncryptionMakesTooLargeCostsABatchWithoutAcknowledgementNoOther`.

**Cost.** None.

**Found by** a model that read the code, and reproduced by the one that fixed it.
