# The settlement example stopped finalising after a vote of loss

**How it showed.** With a database for each bank, a committed payment stayed staged for good once a later step of its topic was voted lost.

**Cause.** A ledger then ends with `ErrLost`, after all its other entries. The example took that for a failure, and began again.

**Fix.** It resolves the entries that there are. A payment whose own commit is lost stays staged and is reported, like one whose commit retention has removed.

**Test.** `TestAPaymentIsFinalisedThoughALaterStepIsVotedLost` fails without the fix.

**Cost.** None. No attempt failed.

**Found by** an independent tester of reads (a model), by reading.
