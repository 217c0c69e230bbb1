# One member's published keys grow every checkpoint for ever

This bug is open. It is part of row S7 of the list of known faults.

**How it shows.** A hostile member publishes a full list of topic keys every ten minutes. Every checkpoint grows by 9 MB a day, until the others ban it. `cluster history` names it.

**Cause.** The history keeps the whole list before and after each change, since an event may name any version.

**Why it is open.** No fix was tried. Keeping only differences would halve it. A bound takes forgetting the versions that no kept or archived event names.

**Test.** `TestOneMembersPublicationsDoNotGrowTheStateWithoutBound` is marked.

**The rest of that row** was not run, and has no test: [the memory of a member's connections](long-certificate-chain.md), and the sum of its other state in a checkpoint.

**Found by** the model that wrote the keys for topics.
