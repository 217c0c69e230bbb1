# The guarantees overlooked own groups' rejections

**How it showed.** The fifth release's guarantees said that only a quorum can make a group pass an event. Its comment on `ApplyOwn` offered `RejectEvent` for an own group, and `group reject` did that with no vote.

**Cause.** The two pages contradicted each other. No vote decides an own group, and its member can already make it again at any start.

**Fix.** The guarantee now names the own group's member. That is narrower than the released sentence, and the code is unchanged. The member asks for that very event to be passed, in a group that is its alone, and the ledger lists it.

**What did not work.** I made the old sentence true, by refusing such rejections. That broke programs which followed the released comment, and protected nobody, so it was undone.

**Test.** `TestAnOwnGroupNeedsNoVoteVoidsNoneAndHasALedgerOfItsOwn` shows the rejection and its entry.

**Cost.** None.

**Found by** the model that listed the promises, by reading.
