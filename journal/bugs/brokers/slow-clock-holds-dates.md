# One slow clock kept dates behind by the length of an outage

**How it showed.** Five of seven brokers came back after 20 s, one with its clock ten minutes slow. An event that was sent 5 s after a cut fell before it.

**Cause.** Block time rose only as far as all of a quorum's calendars said, so that f liars and f wrong clocks cannot move it.

**Fix.** Under the sixth rules, a broker whose calendar is behind a block that it has seen counts as one of the wrong ones, so one calendar fewer is needed, down to f+1. No leader is blamed for leaving that out, since a liar could show different readings to it and to its followers. The tester's case passes.

**A wrong guess.** I first argued that no fix was possible. Another tester broke the argument, and gave this rule.

**What is open.** A clock that is slow by less than the outage looks like the one right clock beside f liars and f fast ones, so dates stay as slow as it is until another broker reports. Three slow clocks of seven do the same. An untried remedy is to mark such blocks' dates as doubtful, and refuse cuts that fall among them.

**An argument that no fix can exist** for the dates themselves. Take five reports after an outage, of which one says that 30 s have passed and four say 60 s. Either one clock is slow, or two are fast and two brokers lie. The blocks are the same, and the promise that f liars and f wrong clocks cannot move block time needs the earlier date. To order nothing until more brokers report would let one slow clock stop payments while f brokers are down.

An independent reviewer (a model) broke this for the wrong cut: on paper, a block could carry the earliest and latest date that its reports allow, and a cut between them could be refused. So it is open. An independent reviewer (a model) tried producers' dates and monotonic clocks to get one exact date, and found no fix.

**Tests.** `TestAClockThatIsBehindTheLastBlockHoldsNoDateBack` failed before the fix, and `TestLiarsThatSeemBothBehindAndAheadCountOnce` guards it. The marked `TestAClockThatIsSlowByLessThanAnOutageHoldsNoDateBack` shows what is open.

**Found by** an independent tester of the core (a model), on real processes. It is the second part of row B10 of the list of known faults.
