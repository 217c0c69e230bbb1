# A shorter archive could hide a longer one

**How it showed.** Two brokers of four read an archive that had been listed later than the one which the others read. About half the runs of `consume --offset -8` printed four events and succeeded. Kafka's look-up by time skipped the same ones.

**Cause.** The client took the first f+1 equal answers to where the archives begin, and both pairs were honest.

**Fix.** It now takes each lane's lowest offset that f+1 brokers serve, once those that have yet to answer could not lower it. Brokers are unchanged.

**Cost.** That question needs a quorum's answers, and not f+1. It times out while silent brokers might, with those that have answered, have a longer archive.

**Tests.** `TestBrokersWithAShorterArchiveHideNoLongerOne` fails without the fix. `TestArchivesBeginAtTheLowestOffsetThatEnoughBrokersServe` has the silent and lying brokers.

**Found by** an independent tester of reads (a model).
