# A recovery undid lost bans, removals and pauses

**How it showed.** After a backup, members voted to take a writer off a topic, to ban its member and to pause a group. All four brokers were then recovered from that backup. The banned member appended to the topic 0.4 s after `recover apply` returned, and the group was not paused. In another run, the lost vote had made a topic private by removing a reader, who then read an event that was sent after the recovery. `recover plan` and `recover apply` spoke only of archives, retention and revocations. The manual named removed readers and writers, but not bans or pauses.

**Cause.** Those votes were in the lost blocks. The pause of retention protects events from removal, and holds up no client.

**What was done.** A plan that may lose votes now names these, and says to stop producers and workers before it is applied. Clients that were left running enter the new era by themselves, so it is too late to say so afterwards. The manual says the same.

**That was not enough.** A warning stops nothing. A removed reader could read every kept event until the vote was repeated, whoever stopped their producers.

**Fix.** Under version 7 of the rules, such a recovery [leaves the cluster closed](../../decisions/reopening.md) until a quorum reopens it. Earlier rules keep the warning.

**Tests.** The script `recovery-lists-removed-reader` has lost its mark, and now tries a send, a read, a proof and a backup. `TestBrokersAndStoresOfAClosedClusterFeedOnlyAdmins` has readers that make no check of their own. `TestALostBanAndALostPauseHoldUntilTheyAreRepeated` has the other two votes, and `TestClientsThatLostNothingWaitForTheReopeningAndThenGoOn` the honest clients.

**Cost.** Nearly every recovery keeps clients waiting for one more vote.

**Found by** the author of the pause of retention, by reading. A tester, a model that did not write the code, showed it on real processes.
