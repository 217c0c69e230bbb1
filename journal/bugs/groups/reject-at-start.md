# Rejecting a new group's first event ended the group

**How it showed.** A vote rejected the first event of a group that had a start and no worker yet. Every join and description then said that its start was not found.

**Cause.** A group that has granted no lane, and is not at its start, was taken for one [whose start the first rules had moved](group-start-moved.md).

**Fix.** Under the sixth rules, offsets that votes rejected explain the difference, and a group remembers that it began rightly. A group that was ended this way works again after the upgrade's vote.

**Tests.** `TestAGroupWorksThoughItsFirstEventIsRejectedAsItIsMade` fails without the fix, also for a group that was ended under the fifth rules. The tester's case passes.

**Cost.** Snapshots gain one field.

**Found by** an independent tester of groups (a model), on real processes.
