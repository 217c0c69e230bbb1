# A send that workers had handled was called refused after a recovery

**How it showed.** A send was appended and handled, and its answer was lost. A recovery gave up its block, and the producer said that it was refused, which means that nobody can have seen it.

**Cause.** The new era did refuse the batch, and the producer passed that on. It says nothing of the era before.

**Fix.** A refusal of a batch that was in flight at a recovery is now `ErrUnknown`, and also matches the refusal's cause.

**A bug in the fix.** At first it always matched `ErrHistoryLost`, so a producer that was only fenced told of a loss after a recovery that lost nothing. An independent tester of clients' records (a model) found that.

**Tests.** `TestASendThatALostBlockMayHaveAppendedIsNotCalledRefused`.

**Cost.** Such a send is unknown even if no block had it.

**Found by** an independent tester of clients' records (a model), on real processes.
