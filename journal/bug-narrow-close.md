# Over a narrow link, a holder that closes just after a broker dies commits nothing

This bug is open, and no fix was tried.

**How it showed.** A holder had 1,024 lanes, 64 of them with 120 events of 5 KB, and peeked at all of them. Its link was then narrowed, and one of four brokers was killed. It committed one event in each of the 64 lanes and called `Close`. After about 10 s those lanes were taken at the deadline, with nothing committed. `Close` then returned nil, so its result does not tell the program that the commits failed. No event was lost or skipped, but the next owner would repeat the finished ones.

At 0.5 or 1 MB/s, 5 of 5 runs failed. At 2 MB/s, 1 of 3 failed, and at 4 MB/s neither of 2. Without the kill, neither of 2 failed, at 0.05 or 0.5 MB/s. The build before [the fix for released lanes](bug-released-lanes-keep-loans.md) fails too.

**Likely cause.** This comes from reading the code, and is not confirmed. A new source must send the finished events again in order to vouch, which is 320 KB here. But it gets ordinary credit on every lane, and what it sends while it is behind does not count against the lane's share (`held` in `client/fetch/credit.go`). So the voucher waits behind events that the commit does not need.

**Test.** `TestHolderOnANarrowLinkCommitsAsItLeavesAfterABrokerDies`, in `internal/client/worker`, is marked as a known bug. It kills each broker in turn on the simulated host, with a link of 0.5 MB/s. In two of its four cases about 5 MB are sent to the holder, all 64 lanes end at the deadline uncommitted, and the holder stops without an error. `TestHolderOnANarrowLinkCommitsAsItLeaves` is the same case without the kill, and passes.

**Found by** a tester, a model that did not write the code, on real processes.
