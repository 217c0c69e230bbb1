# A commit with results was unvouched once it had been narrowed

**How it showed.** In a simulated test, a worker had sound vouchers for six lanes, and then left five out of its commit. The group answered `UNVOUCHED`.

**Cause.** The group reads no voucher with more ranges than its commit has lanes, which bounds what a hostile commit costs. A worker leaves a lane out after the vouchers have come if it has lost it, if a gap cuts it to nothing, or if a cut of another strand does. A lasting gap could do so at every try.

**Fix.** The worker asks for vouchers again, for what is left. That ends, since each round has fewer lanes. To let the group read more would have needed new rules, and would have raised the cost of a hostile commit.

**Cost.** One more round trip to the sources, in place of a refused batch.

**What it leaves.** Beside lasting gaps, a request for vouchers may still be cut to one strand, so a lane of several topics then commits only up to another strand's next event at each try. That was read, and not run.

**Test.** `TestResultsAreVouchedForThoughLanesWereLeftOutOnceTheVouchersHadCome`.

**Found by** a model that read the code while it tested groups.
