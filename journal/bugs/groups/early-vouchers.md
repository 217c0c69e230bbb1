# A worker committed events that it never received

**How it showed.** A hostile worker subscribed under a worker id that had yet to be given out, and honest brokers vouched for it. It kept the vouchers until the group had been made again on another topic, took that id, and committed the new topic's events unseen. A subscription for heads alone likewise outlived the change to full copies.

**Cause.** A voucher names a group's name and a worker id. The feed never asked whether that id was a session, so nothing tied the voucher to one group, topic or kind of copies.

**Fix.** A feed sends a worker nothing, and so no seal, until it has executed that worker's join (`broker/feed/session.go`). The session must be of the caller's key, group and topic, and heads alone are allowed only if the session's group took digests. An id is given out once, and its session ends with its group, with a change of copies and with a recovery, so the id now stands for all of those. A home takes the topic and the copies from its voter's blocks, since its configuration comes by another link and may be older. A voucher for a later epoch of a live session is still given, since the worker has those very events.

**Tests.** `TestVouchersForOneTopicCommitNothingOfTheTopicOfALaterGroupOfThatName`, `TestASubscriptionWithoutBytesDoesNotOutliveTheChangeToFullCopies` and `TestAWorkerIsSentNothingUntilItsSourceHasExecutedItsJoin`.

**Cost.** A source that lags serves a new worker only once it has reached the join. Speed was not measured. This part needs no vote.

**Rejected.** Checking the session only when the voucher is asked for is not enough, since the seals can be gathered before the change and shown after it.

## Vouchers of older releases

**How it showed.** A second try at breaking the fix went through a remade group, a change of copies, a recovery and the vote. By reading, the first three hold, because each ends the session and no id returns. The vote did not hold: a voucher that an older broker had signed ahead of time committed 50 unseen events under the fourth rules.

**Fix.** From the fourth rules, a voucher counts only if it names the group's topic. No older release can sign one, and a home signs one only if its voter has told it the session's topic. The worker asks for that form once it knows of the vote, so a source cannot choose a useless one. Under the second and third rules the field spoils a voucher, as it does for the builds that lack it.

**Tests.** `TestVouchersThatOlderReleasesSignedAheadOfTimeCommitNothingAfterTheVote`, `TestAVoucherThatNamesItsTopicCountsForNothingBeforeTheVote` and `TestAWorkerKeepsItsLanesAndCommitsAcrossTheVote`.

**Cost.** This part needs the vote. A voucher has one more field, and a commit that is on its way at the vote is refused once and made again. Speed was not measured.

A third try had a worker leave at each moment around the vote, with and without stores (`TestAHandoffThatMeetsTheVoteRepeatsNothing`). No event was repeated or skipped. A release that is refused waits for the next routine commit, so in simulated time such a handoff took up to 0.5 s in place of 5 ms. A group whose `handoff_deadline` is shorter than that could repeat those events, which was not tried.

**Found by** the models that reviewed the third release.
