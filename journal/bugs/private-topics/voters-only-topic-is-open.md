# A topic that left out only participants was stored in the clear

**How it showed.** Its events were on every disk in the clear, and the next participant to join became a reader of its history.

**Cause.** The manual called a topic private unless all members read it. Brokers did so unless all voters read it, and an admission joined every topic that brokers took for open.

**Fix.** `identity.LeavesOut` is the manual's definition. A proposal that makes or updates a topic sets the flag by it, also under the fifth rules. From the sixth, brokers refuse one that does not, and void one that an admission has overtaken. A participant joins no topic that leaves out a member.

**Topics that exist.** The upgrade does not turn them private, since that would stop workers that have no reading key, and could not be done at all past 32 readers. Their next `topic update` does, and its table says so. Their earlier events stay in the clear.

**Tests.** `TestATopicIsPrivateUnlessItsReadersAreAllTheMembers` and `TestNoOpenTopicComesToLeaveOutAParticipant`.

**Cost.** A new topic that leaves out a participant has at most 32 readers, who need reading keys.

**Found by** an independent tester of privacy (a model), on real processes.
