# Over a narrow link, a holder that closes just after a broker dies committed nothing

**How it showed.** A holder had 1,024 lanes, 64 of them with 120 events of 5 KB, and peeked at all of them. Its link was then narrowed, and one of four brokers was killed. It committed one event in each of the 64 lanes and called `Close`. After about 10 s those lanes were taken at the deadline, with nothing committed. `Close` then returned nil, so its result did not tell the program that the commits failed. No event was lost or skipped, but the next owner would repeat the finished ones.

At 0.5 or 1 MB/s, 5 of 5 runs failed. At 2 MB/s, 1 of 3 failed, and at 4 MB/s neither of 2. Without the kill, neither of 2 failed, at 0.05 or 0.5 MB/s. The build before [the fix for released lanes](../groups/released-lanes-keep-loans.md) fails too.

**Causes and fixes.** There were three, and none needs a vote.

| Cause | Fix |
|---|---|
| A leaving session ends in good order once it has no lane, even if they were taken at the deadline, and the holder looked only at how the session ended | A lane that is taken after `Leave` makes the holder stop with an error that matches `ErrUnknown` and `ErrFenced`. `Run`, `Close` and `consume` all pass that on |
| A new source must send the finished events again in order to vouch, which was 320 KB. It got each lane's whole share as credit, which was 4 MB | While a voucher is awaited, it gets about what the finished events cost, and twice what it has spent if that was too little. It then gets nothing until the voucher has come |
| A released lane went on fetching its backlog, only to discard it | Each of its subscriptions ends as soon as that source can vouch (`client/fetch/track.go`) |

The Kafka gateway did not have the mistake. It answers a commit only once the group has accepted it, and promises nothing when a consumer leaves.

**Tests.** All are in `internal/client/worker/narrow_close_test.go`. `TestHolderOnANarrowLinkCommitsAsItLeavesAfterABrokerDies` is the case above, and `TestHolderOnANarrowLinkCommitsAfterABrokerDies` the same for a holder that stays. `TestHolderThatCouldNotCommitAsItLeftSaysSo` and `TestRunnerWhoseLaneIsTakenAsItLeavesSaysSo` check the error.

**Later,** a change of timing made `TestHolderThatCouldNotCommitAsItLeftSaysSo` fail. On its link of 25 KB/s, brokers end the session for silence in two of six timings of the kill, and did so before that change too. The holder's error then matched only `ErrFenced`, though its last commits were missing just the same. It now matches `ErrUnknown` too.

**An attempt that fell short.** At first a source got its usual credit back as soon as it had sent a lane's finished events. Its voucher then queued behind the later ones, and the holder that stays committed after 6.5 s of simulated time. It now takes 1.5 s.

**Cost.** A source that sends events again catches up one round trip later, or a few more if the finished events are larger than the lane's latest. A lane that was lost before `Close` was called is reported as a loss, and does not make `Close` fail. Speed was not measured.

**Found by** a tester, a model that did not write the code, on real processes.
