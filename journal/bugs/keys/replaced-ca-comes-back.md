# Undoing a replacement of keys brought back revoked ones

**How it showed.** A member revoked a key. The members then replaced its card, and voted for the first card again. The revoked key could append, and no approver had been told.

**Cause.** A replacement empties the member's list of revocations, which is its way out of a full list. Nothing kept the old CA from coming back.

**Fix.** Under the fourth rules, the cluster refuses a proposal that gives a member a CA that it had once and has no longer. It finds those in the history of changes, which it already keeps.

**Test.** `TestAReplacedCACannotComeBack`.

**Cost.** A replacement is undone only with another new card. The fix changes execution, so it needs the vote. The first rules kept no history, so a CA that was replaced under them is not known.

**What lost.** To keep the list through a replacement would let a thief who filled it keep it full for good.

**Found by** a tester, a model that did not write the code, on real processes.
