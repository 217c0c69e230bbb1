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

It found that a group which never began [lost its name's epochs and stopped proofs](never-began.md), which is mended.

Under the third rules, a last approver that could not see the topic enacted the start unchecked. `Approve` now refuses that one approval until the vote, and says to leave it to a member that can see. If only the proposer can see the topic, a group with a start must wait for the vote.

## Before the vote

A start can still move if an earlier build approves last, if two approve at once, or if retention passes it just after the check. The third rules must execute as recorded, so clients now find that out. Until a group has had a worker, its offsets are where it began. So a worker looks before it joins, and refuses a group whose offsets are not its start, with both in the error. It does not join, so the evidence stays, also past the vote. `DescribeGroup` gives the same error, and with it the commands and the Kafka gateway.

A group of a new name has had no worker while its epochs are 0. One that follows another inherits epochs, so there the client asks the brokers, as the next section tells.

The cost is one more ordered read as a worker starts, unless it knows that the fourth rules are in force, and a description of the group if that has a start. Describing a group with no workers can take another read and a query.

## Names that were used before, and earlier workers

At first the client looked for a move in the group's ledger, and took the group for begun once retention had removed the start of that. A moved group of a used name could then be joined, which `TestNoWorkerJoinsAMovedGroupOfAUsedNameWhoseLedgerIsGone` shows. To refuse every such group would have stopped those that had worked and then been idle (`TestAGroupOfAUsedNameThatHasWorkedCanBeJoinedThoughItsLedgerIsGone`).

The state always knew, since a lane's first grant starts a clock, but the third rules' descriptions cannot show that. So each block's outcome now lists the groups whose start was moved and which have granted no lane (`core/group/configure.go`), and it is used in three places:

- Brokers answer the query `start_of` from it. If f+1 of an earlier release say that they do not know that query, the client needs a kept move, and otherwise refuses the group and says to upgrade the brokers.
- Before the vote, a broker passes on no join of such a group, whatever the worker's release. That also covers a group that is made again between a worker's look and its join. Only execution can sign a refusal, so the worker waits, and `tallylog group describe` gives the cause.
- The fourth rules refuse its joins and descriptions (`TestAfterTheVoteAGroupWhoseStartWasMovedIsRefusedUnlessItHasWorked`).

The cost is that before the vote, a join of a group with a start waits up to a second if it comes just after a broker's start or a change of the configuration. Beside earlier brokers, a group of a used name that has a start, and has been idle for longer than its retention, is refused until they are upgraded.

## A join that is ordered all the same

One broker is enough to have a join ordered, and the third rules must accept it. So a worker could begin a moved group that took the name between its look and its join. It now compares the join's result with what it looked at, and stops with `ErrNotFound` before it fetches anything if the group has a start and is another.

That join has been granted lanes, so to brokers the group has begun, and the worker may be started again. The look therefore also refuses a group whose offsets are not its start while its ledger is whole and has no commit.

The cost is that before the vote, a worker whose group is made again with a sound start in that moment stops too, and must be started again. A worker of a group with a start reads one page of the ledger as it starts, until retention has passed the group's making.

## What was left

An earlier release's worker checks nothing, so it still begins a moved group if some broker lies, is of that release, or has yet to learn of the group. Voters cannot refuse the block, since agreement runs ahead of the lanes and earlier brokers would accept it. Once that worker has committed, the events are skipped or settled already.

A moved group that was joined also counts as begun if it was made under the first rules, or once retention has passed its making, since no state of the third rules tells a lane's first offset from one that was committed. The group holds retention back from its first waiting event, so that takes a topic which has had none for its whole retention.

## How it was closed

All of the last four sections served joins under the first three rules, and [those are now refused](../../decisions/upgrades.md#retiring-the-first-three-rules). So the client's looks, the brokers' list of moved groups and their tests are gone. A group with a start cannot be proposed or approved under those rules either, so this build moves none. One that an earlier release moved, and that has had no worker, is refused after the vote (`TestNoWorkerJoinsAGroupWhoseStartWasMoved`).

One of those looks had to come back. A model that checked the deleted tests saw that the fourth release also made it after the vote, so this build would have worked in a group which that release refused. A worker again refuses a group whose offsets are not its start while its ledger is whole and has no commit (`TestAMovedGroupThatWasJoinedIsRefusedUntilItHasACommit`). That costs a description and a page of the ledger, as a worker of a group with a start begins.

Otherwise a moved group that was joined under the old rules still counts as begun, since no state tells its first offset from a commit. That takes an earlier release's broker, or a hostile one together with a worker that does not ask first. The changelog therefore says to compare such groups with their approved starts before the upgrade.

That stays open, with the marked `TestAGroupThatWorkedFromAMovedStartIsToldFromASoundOne`. The skipped events had been removed before the group began, and no offset may move back, so at most it could be reported. Where the start was moved forward, the state is that of a sound group which has committed so far.

## An argument that no fix can exist

This concerns a group that a release with the third rules or earlier began at a moved start, and that had a worker then.

- **The join** was executed under those rules. Every broker must replay it to the same root, so no build can refuse it. The marked `TestBeforeTheVoteAnOrderedJoinDoesNotBeginAGroupWhoseStartWasMoved` shows it.
- **A start that was moved forward** passed only events that retention had already removed. No archive existed under those rules, so nothing has them, and neither waiting nor refusing brings them back. Its state is also exactly that of a sound group which has committed up to there, once the ledger of that time has gone. So a refusal would have to stop every sound group with a start too. While the ledger is whole and has no commit, workers do refuse it.
- **A start that was moved back** to a lane's end has had its events handled, which cannot be undone. If the lane is still below the approved start, that can be seen. But to jump there would commit events that no owner received. And since a start far past the end was the way to ask for the end, a refusal would stop such groups, which skip nothing, at the vote.

An independent reviewer (a model) broke this for the silence about a moved start: on paper, every group with a start from the old rules whose ledger cannot clear it could be refused until a vote confirms it, which costs sound groups one vote. So it is open. An independent reviewer (a model) tried new rules and refusal at replay for the old join and its skipped events, and found no fix.

In an attempt, the sixth rules refused each old group whose offsets were not its start, with no vote yet to confirm one. The marked test passed, but a sound group that had begun at offset 2 and stood at 4 was refused too. It was dropped, since it would stop every old group with a start at the upgrade, nearly all of them sound, and bring no event back.

**Found by** the models that reviewed the third release.

What the earlier rules executed has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
