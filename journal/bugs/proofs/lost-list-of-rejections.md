# A lost history's list of rejections could hide a rejection

**How it showed.** Any reader can have brokers sign that a block holds no rejection of an event. If a recovery gave that block up, and a worker then rejected the event in the new block of that height, the old list could be put in the place of the true one. The proof verified, and showed a plain commit, even beside the worker's request with the rejection in it.

**Cause.** `dispute.Stands` judged the blocks that a page's records name, and an empty list has no record.

**Fix.** `verify` sets an empty list aside unless it is surely of its commit's history. All the pages must name one term. In a cluster that was founded before version 4 of the rules and has had a recovery, that term must not be 0, which every history had under those rules. The worker's request must then show that there was no rejection.

**Test.** `TestAListOfRejectionsFromALostHistoryHidesNoRejection` failed without the fix, in each of its six cases of a lost list.

**Cost.** In such a cluster, a sound proof from before the recovery must be made again if its commit has no request, as when the worker's CA had been replaced, or if the request has bits of a rejection that the first rules ignored.

**Found by** a model that read the code.
