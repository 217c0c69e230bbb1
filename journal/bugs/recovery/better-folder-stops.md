# A broker on a better folder stops in a second recovery

This bug is open. It is part of row R7 of the list of known faults.

**How it shows.** A recovery goes on from an old backup, and every disk is lost again. A better backup has been found meanwhile. The second plan shows its broker the first recovery's certificate, and the broker stops, since that era gave up its blocks. Nothing is lost: `recover export` reads that folder.

**Cause.** A broker acts on a certificate as soon as it has one, and a plan's links arrive before its pledge is made.

**Why it is open.** No fix was tried. [The first attempt](enters-given-up-era.md#a-wrong-guess) let a broker serve blocks that it knew were given up.

**Test.** `TestABrokerOnABetterFolderStaysUpForASecondRecovery` is marked.

**The rest of that row** was not run again. [Eras](../../decisions/eras.md#what-it-cannot-do) says why one liar can stall each plan, and [another file](change-only-a-liar-executed.md) why `recover cluster-file` cannot tell whether it is needed. A broker that took a plan needs another, since its seal must be final.

**Found by** the model that wrote eras.
