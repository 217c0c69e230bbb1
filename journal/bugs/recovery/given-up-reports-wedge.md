# Reports and votes of a given-up history still counted

## How it showed

A liar handed on reports from lost blocks as evidence of what was due. The first block after the recovery ordered their bundle, which nobody held, and execution stopped for good. A liar could also show each broker its own vote from the lost blocks, and every intact log was then marked.

## The cause

Reports and votes were judged by height, and the lost history had reached greater heights.

## The fix

From version 3 of the rules on, a leader builds a recovery's first block from the brokers' own reports alone. Under version 4 that block orders no bundle, and may hold no report from a later block. After it, a report counts only if it is dated past [the jump of steady time](given-up-approvals-replayed.md), which also voids its word on checkpoints.

A vote from before the broker's last recovery no longer marks its log. Peers remember a vote of the later recovery in preference to a higher one of the earlier.

## Tests

`TestReportsOfAGivenUpHistoryOrderNoBundle` and `TestVotesOfAGivenUpHistoryMarkNoIntactLog`.

## Cost

Until the vote, a hostile leader of the first block can still use old reports. Speed was not measured.

## A second try at breaking it

A fresh reading of the rules for a recovery's first block, with a locked block and a hostile leader found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.
