# A split deleted an own group in silence

**How it showed.** A vote to split both topics of a member's own group to 4,096 lanes deletes that group, since a group may have only so many in all. No page said so, and the proposal showed only the split. It was as silent about a split of one topic, a deletion, or an end of the member's access.

**Cause.** An own group may never stand in the way of a vote, so execution drops one that the new configuration makes invalid. A proposal's changes are the differences of voted settings, which own groups are not.

**Fix.** A proposal lists each own group that it would delete, as of when it is shown, to its proposer and to every approver. The guarantee now names splits too.

The group still goes if the members approve. To refuse the vote would give any one member a veto over splits. To keep the group would need sources, commits and assignments to take eight times as many strands.

**Test.** `TestAProposalShowsTheOwnGroupsThatItWouldDelete`.

**Found by** a model that read the code while it tested groups.
