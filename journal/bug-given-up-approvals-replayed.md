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
| Name the recovery in each request | Not built. It is exact, but every author would have to learn the term first |
| Jump to twice the plan's date | Chosen. Clients already follow steady time, and reports are dated by it too |

One case is left. If a recovery is planned less than 30 s after another, and gives that one up, requests from the blocks between them may not have expired. That is the longest life that a client gives a request, and a hostile author gains nothing from a longer one, since it could sign again. `TestARecoveryThatGivesUpOneOfSecondsBeforeVoidsItsRequests` is an expected failure. A steeper jump would shorten the time, but to make it a second would overflow steady time within ten years.

## Tests

`TestApprovalsOfAGivenUpHistoryCannotUndoALaterBan` and `TestNoReportOrRequestOfAGivenUpHistoryFitsABlock`.

## Cost

It needs the vote. A request that is on its way during a recovery ends with an unknown outcome, unless it only reads: that is signed again. At first it was not, and `recover apply` waited in vain for its own read. Marked brokers rejoin a block later. Speed was not measured.

## A second try at breaking it

`TestASecondRecoveryVoidsTheRequestsSinceTheFirst` shows that a second recovery is sound after 2 s if it keeps the first, and after 30 s if not. The simulator's check of steady time had allowed a jump of any size for each plan. It now allows only the jump that a plan's term dictates.

**Found by** the models that reviewed the third release.
