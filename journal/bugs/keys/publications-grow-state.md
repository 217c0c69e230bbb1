# One member's published keys grew every checkpoint for ever

This is part of row S7 of the list of known faults.

**How it showed.** A hostile member published a full list of topic keys every ten minutes. Every checkpoint grew by 9 MB a day, until the others banned it.

**Cause.** The history keeps the whole list before and after each change, since an event may name any version. Only the rate had a limit.

**Fix.** From version 6 of the rules, a member may add about 1.5 MiB between two votes. Any vote gives room again, so the history grows only as a quorum lets it.

**Test.** `TestOneMembersPublicationsDoNotGrowTheStateWithoutBound`.

**Cost.** A member with the fullest list can publish 24 times between votes, and one with ten topics some 800 times. Past that it can still revoke a certificate, but replaces no reading key until the next vote. Forgetting old versions was not chosen, since an archived event may name any.

**The rest of that row** is open: [the memory of a member's connections](long-certificate-chain.md). Each other part of a member's state has a bound, though their sum has no tighter one.

**Found by** the model that wrote the keys for topics.
