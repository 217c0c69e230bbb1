# A recovery undoes lost bans, removals and pauses

**How it showed.** After a backup, members voted to take a writer off a topic, to ban its member and to pause a group. All four brokers were then recovered from that backup. The banned member appended to the topic 0.4 s after `recover apply` returned, and the group was not paused. In another run, the lost vote had made a topic private by removing a reader, who then read an event that was sent after the recovery. `recover plan` and `recover apply` spoke only of archives, retention and revocations. The manual named removed readers and writers, but not bans or pauses.

**Cause.** Those votes were in the lost blocks. The pause of retention protects events from removal, and holds up no client.

**What was done.** A plan that may lose votes now names these, and says to stop producers and workers before it is applied. Clients that were left running enter the new era by themselves, so it is too late to say so afterwards. The manual says the same.

**Why it is open.** A warning stops nothing. A removed reader can read every kept event until the vote is repeated, whoever stops their producers. No remaining broker knows what was lost, so a fix must either refuse all clients but admins until a vote, or have a quorum sign the repeated votes with the plan. The first lengthens nearly every recovery, and the second changes the plan's format.

**Tests.** The script `recovery-lists-removed-reader` is marked. `TestAPlanThatMayLoseVotesSaysThatBansAndPausesGoWithThem` fails without the plan's sentences.

**Found by** the author of the pause of retention, by reading. A tester, a model that did not write the code, showed it on real processes.
