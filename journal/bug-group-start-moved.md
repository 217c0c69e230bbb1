# A new group began elsewhere than was approved

## How it showed

A group was approved to start at offsets that retention passed during the vote, or that lay past a lane's end. It began at the nearest kept offset with no error, so payments were skipped or settled twice.

## The cause

Votes are counted when a block is decided, before the lanes are known. Execution then moved the start into each lane's range.

## The fix

`Propose` and `Approve` compare a new group's start with the lanes, and refuse it with the lane and its range. That protects a cluster under any rules, but an approver may be unable to see the topic, and retention may move just after it has looked. So under the fourth rules, execution gives such a group no lanes. It holds back no retention, and every join and description is refused with the cause, until it is deleted.

## The tests

`TestANewGroupBeginsAtTheStartThatWasApproved`, `TestANewGroupNeverBeginsBeforeItsStart` and `TestAGroupBeginsAtItsStartOrNotAtAll`.

## The cost

A proposal or approval takes one more request for each new group with a start. A start past a lane's end is no longer taken to mean the end. Speed was not measured.

## What else was weighed

An open proposal could hold back retention. I rejected that on paper, since one member could then fill every disk. Brokers cannot refuse the last approval, because agreement's copy of the configuration runs ahead of the lanes.

## A second try at breaking it

It found that a group which never began [lost its name's epochs and stopped proofs](bug-never-began.md), which is mended.

Under the third rules, a last approver that could not see the topic enacted the start unchecked. `Approve` now refuses that one approval until the vote, and says to leave it to a member that can see (`TestBeforeTheVoteAGroupsStartIsNotEnactedByOneWhoCannotSeeItsLanes`). If only the proposer can see the topic, a group with a start must wait for the vote.

## Before the vote

A start can still move if an earlier build approves last, if two approve at once, or if retention passes it just after the check. The third rules must execute as recorded, so clients now find that out. Until a group has had a worker, its offsets are where it began. So a worker looks before it joins, and refuses a group whose offsets are not its start, with both in the error. It does not join, so the evidence stays, also past the vote. `DescribeGroup` gives the same error, and with it the commands and the Kafka gateway.

A group of a new name has had no worker while its epochs are 0. One that follows another inherits epochs, so there the client looks for a move in its ledger.

The tests are `TestBeforeTheVoteAGroupBeginsAtItsStartOrNotAtAll`, `TestNoWorkerJoinsAGroupWhoseStartWasMoved`, `TestNoWorkerJoinsAGroupWhoseStartRetentionHadPassed` and `TestAGroupThatHasWorkedPastItsStartCanBeJoinedAgain`.

The cost is one more ordered read as a worker starts, unless it knows that the fourth rules are in force, and a description of the group if that has a start. Describing a group with no workers can take another read and a search of its ledger.

## What is left

A worker of an earlier release joins without looking. The third rules must accept that join, and any broker of that release or any liar can have it ordered, so this build's brokers cannot keep it out. The group then counts as begun, since stopping it would also stop every group that an earlier release started at a lane's end on purpose. `TestBeforeTheVoteAnEarlierReleaseCannotJoinAGroupWhoseStartWasMoved` is marked as a known bug.

Two narrow cases pass for the same reason, that nothing shows them. A group that follows another of its name counts as begun once retention has removed the start of its ledger. And a group can be deleted and made again between a worker's look and its first join.

**Found by** the models that reviewed the third release.
