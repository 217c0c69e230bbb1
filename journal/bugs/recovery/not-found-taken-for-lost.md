# A cut link made a recovery give up an acknowledged block

**How it showed.** Two of four disks were lost, which must cost nothing. One survivor had only the lock on an acknowledged block, and the other had only its bundle. The two could not reach each other for some seconds. The plan warned that no broker could execute the block, and the era opened without it.

**Cause.** A broker took a bundle for lost once two seconds of pulls had brought nothing. A pull that fails, or is slow, looks like one that finds nothing. The holder could not object, since it knew of no such block.

**Fix.** The wait now decides only what a plan says. Before it seals, a broker asks every broker in the plan about the bundle that it misses, and goes on pulling until each has said that all its disks lack it. It names those that have not.

**Not chosen.** A longer wait has the same fault on a slower link. Refusing to vote for such a cut would not help, since the others are a quorum without the holder.

**Test.** `TestABlockIsKeptThoughItsLockAndItsBundleAreAtBrokersThatCannotReachEachOther`.

**Found by** a model that did not write the code, by reading it against the promise.
