# A 65th rejection undid the first, and one made with its group was in no ledger

**How it showed.** After 65 votes in a paused group, a worker was given the first rejected event. And when one proposal made a group and rejected its first event, the group passed that event, but neither its ledger nor a trace showed it.

**Cause.** Rejections are a list of 64 in the configuration, and the proposer dropped the oldest without knowing whether the group had passed it. Searches of a ledger began after the block that made the group, where that vote's records were.

**Fix.** The proposer drops only rejections that the group has passed, and otherwise fails with `ErrLimit`. So the tester's 65th command is now rightly refused. Searches include the group's first block, unless an earlier group of the name ended in it, which also mends existing ledgers. Under the sixth rules no event is passed in that block.

Keeping dropped rejections in the group's state was rejected on paper. An own group could grow that without bound, and it would help only after the vote.

**Tests.** `TestAFullListOfRejectionsLosesOnlyThoseThatWerePassed` and `TestAGroupWorksThoughItsFirstEventIsRejectedAsItIsMade` fail without the fixes.

**Cost.** Once the list is full, the proposer must be able to describe the group.

**Found by** an independent tester of groups (a model), on real processes.
