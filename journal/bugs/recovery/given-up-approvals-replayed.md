# Requests of a given-up history were executed again

## How it showed

A member that was banned after a recovery replayed a proposal and approvals from the lost blocks, and so lifted its own ban.

## The cause

A request is dated by steady time, and its id is remembered until then. A recovery took both back, so every lost request became valid again when steady time came round.

## The fix

Under version 4 of the rules, a recovery's first block holds no request, and ends by moving steady time to twice the date in the recovery's term, or 62 s ahead if that is later.

| Option | Result |
|---|---|
| Add a constant | Not built. A second recovery from the same backups would land on the same times |
| Jump to the plan's date | Not built. It fails if the cluster's first calendars were ahead, since steady time never falls |
| Name the recovery in each request | Added later, as below |
| Jump to twice the plan's date | Chosen. Clients already follow steady time, and reports are dated by it too |

Dates alone left one case. If a recovery was planned less than 30 s after another, and gave that one up, requests from the blocks between them had not expired. A steeper jump would have overflowed steady time within ten years. So each request now also names the term of the latest recovery, and fits only a block of that history. Approvals in a proof of a change of members are judged by the same term.

Brokers tell the new time before they have executed the recovery, so a client can sign with the new date and the old term. No kept block can hold such a request, and the client signs it again.

## Tests

`TestApprovalsOfAGivenUpHistoryCannotUndoALaterBan`, `TestARecoveryThatGivesUpOneOfSecondsBeforeVoidsItsRequests` and `TestNoReportOrRequestOfAGivenUpHistoryFitsABlock`.

## Cost

It needs the vote. A request that is on its way during a recovery ends with an unknown outcome, unless it only reads: that is signed again. At first it was not, and `recover apply` waited in vain for its own read. Marked brokers rejoin a block later, and only once they have come to the recovery. Speed was not measured.

## A second try at breaking it

`TestASecondRecoveryVoidsTheRequestsSinceTheFirst` tries second recoveries that keep the first, and others that do not. The simulator's check of steady time had allowed a jump of any size for each plan. It now allows only the jump that a plan's term dictates.

**Found by** the models that reviewed the third release.
