# A worker could not commit past two ranges that were voted lost

**How it showed.** With two ranges of one lane voted lost, some workers handled every event and then committed nothing past the first range. They dropped every honest broker in turn, because "the broker broke the protocol".

**Cause.** A consumer asks a source that waits at a hole to skip as far as the lane is verified, and lets it skip only a hole that it has named. A source that was behind by two holes named the first, and then skipped the second without naming it, since it had been asked to already.

**Fix.** A source names each hole before it skips it, and names it again if a later vote has made it longer. Consumers are unchanged, so those of earlier releases gain too.

**Test.** `TestANewSourceVouchesAcrossSeveralHoles`.

**Cost.** One more notice for such a hole.

**Found by** an independent tester of the core (a model), on real processes.
