# One slow clock kept dates behind by the length of an outage

**How it showed.** Five of seven brokers came back after 20 s, one with its clock ten minutes slow. An event that was sent 5 s after a cut fell before it.

**Cause.** Block time rose only as far as all of a quorum's calendars said, so that f liars and f wrong clocks cannot move it.

**Fix.** Under the sixth rules, a broker whose calendar is behind a block that it has seen counts as one of the wrong ones, so one calendar fewer is needed, down to f+1. No leader is blamed for leaving that out, since a liar could show different readings to it and to its followers. The tester's case passes.

**A wrong guess.** I first argued that no fix was possible. Another tester broke the argument, and gave this rule.

**A second fix.** A clock that is slow by less than the outage still held dates back, and so could liars that reported the time of its start. No rule over a block's five calendars can tell that from two liars beside two fast clocks. But each broker has heard more: every other's calendar, which it carries forward by its monotonic clock, even for those that are down. So a report now says if its broker is *sure*: most of all brokers' calendars have reached its own, and at most f are behind. Block time steps forward to what f+1 sure ones have reached.

Two more ways to an early date were closed with it, by reasoning alone. A broker whose calendar is past block time reports no bundles until it has heard a quorum's calendars. And a sure follower counts for no eager bundle while block time is 3 s behind, since reports from before the outage could date that.

**Rejected on paper.** To step to any f+1 calendars after an outage would let three machines that start with fast clocks misdate everything. To order nothing while calendars differ would let slow clocks stop payments. To refuse the cuts that fall among doubtful blocks could leave a day with no end.

**A third fix.** Dates still stayed 10 s behind when three right clocks came back beside two slow ones, which looks just like three fast clocks beside two right ones. So the brokers now wait. One whose calendar is past block time reports no bundles unless it is sure, or more than f calendars speak against its own by being behind it or near block time. This replaces the wait for a quorum's calendars, and holds for eager bundles too. A quorum's reports include those of f+1 honest brokers with right clocks. No f calendars can speak against those, so all of them are sure, and the block that orders the bundle also steps.

That is the option that was rejected above, cut down to where nothing else can tell. With a bare quorum, wrong clocks now stop appends after an outage until a sixth broker returns or a clock is set right, and `status` says so. Requests go on. A rule that looked only at block time would have stopped appends for good on links that take over a second, where every calendar seems behind one's own and ahead of block time. So those count against a broker's own too.

**What is left.** More than f clocks that are slow or lying can still hold dates back, which is outside the assumptions. The wait goes by how far clocks are apart, and not by how wrong each is. An independent tester (a model) simulated 240 outages. In 9 of the 60 with f brokers down and each clock 0.55 to 0.95 s off, appends went on waiting. None did with clocks within 0.45 s, or with at most f down or far off. Three clocks at +0.7 s beside two at -0.7 s look just like three right ones beside two slow ones, so the guarantees now give that bound.

**Cost.** Reports have one more field. Across sites, an outage of 3 s that catches an eager block can cost a change of leader. Block time can now follow a fast clock if most of all brokers are fast or lying, and a fast one has just started and has yet to hear f+1 right ones.

**Tests.** `TestAClockThatIsBehindTheLastBlockHoldsNoDateBack` failed before the fix, and `TestLiarsThatSeemBothBehindAndAheadCountOnce` guards it. `TestAfterAnOutageSlowClocksInABareQuorumHoldNoDateBack` failed before the second, by 9.5 s. `TestFourFastClocksOfSevenMoveNoDate` and `TestThreeBrokersThatComeBackWithFastClocksMoveNoDate` guard that. `TestAfterMostRestartTwoSlowClocksInABareQuorumHoldNoDateBack` failed before the third. It used to ask for a true date from the bare quorum, and now asks for no bundle until the doubt ends, and a true date then. `TestWrongClocksStopNoBundleWhileBlockTimeIsRight` and `TestSlowLinksAreNotTakenForWrongClocks` guard that.

**Found by** an independent tester of the core (a model), on real processes.
