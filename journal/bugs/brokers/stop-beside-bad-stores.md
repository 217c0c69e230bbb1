# `safe-to-stop` said yes on a guess

**How it showed.** With one member's stores all full or hung, it allowed a stop that halted every append. Reading found two more ways, and both were real.
`store safe-to-stop` said yes for a store whose drain was only proposed. `status` judged by an old configuration in silence, if the new one did not come in 2 s.

**Cause.** A member counted as sound while any store was connected. A voter called a store slow only beside a better one, so a hung only store was "serving".

**Fix.** A store with a write that is over a second late is slow, and a member none of whose stores takes events is not sound. An open proposal that unlists
a store, and that its own member has approved, makes the answer no. An old configuration is the problem `configuration`, and makes every answer no.

A store that hangs while nothing is being written cannot be seen until the next write.

**Tests.** `TestAMemberWhoseStoresTakeNothingIsNoSpareFault`, `drain-not-applied.txtar` and `TestNothingIsSafeToStopByAnOldConfiguration`.

**Cost.** `store safe-to-stop` makes one more request. Under a load that keeps all of a member's stores a second behind, `status` does not count that member.

**A second try** saw `drain-not-applied.txtar` fail on 4f05465, checked that a profile with only the `reader` role still gets an answer, and found nothing. It did not try a hung disk without stores, or an overload.

**Found by** the models that reviewed the third release.
