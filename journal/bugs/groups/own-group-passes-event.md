# One member could make its own group pass an event

**How it showed.** The guarantees say that only a quorum can make a group pass an event that no worker has committed. `group reject` did that at once for a member's own group, and the ledger listed one approver.

**Cause.** A member could make any change to its own group that a vote could make to another.

**Fix.** Under the sixth rules, execution refuses any change to an own group's rejections, and `ApplyOwn` refuses it under the fifth too. Those that were made earlier stand.

**A wrong turn.** The promise was first reworded to fit the code. It has its old words again.

**Tests.** `TestAWrongChangeOfAnOwnGroupChangesNothing` and `TestAnOwnGroupNeedsNoVoteVoidsNoneAndHasALedgerOfItsOwn` fail without the fix. The second used to require the rejection.

**Cost.** The fifth release's comment on `ApplyOwn` offered this, so a program that used it now gets `ErrInvalid`. Its handler must reject the event, or the group must be made again with a later start.

**Found by** the model that listed the promises, by reading.
