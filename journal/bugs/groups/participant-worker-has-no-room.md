# A participant's worker waited for ever behind its own readers

**How it showed.** A few plain readers of a topic with 4,096 lanes used up all that their participant may have open at the brokers. Its worker still joined and was granted the lanes. It then got no event, error or log line. A worker with more lanes than the allowance covers would have done the same with no reader at all.

**Cause.** A worker that is refused for a limit tries again, since a voter's groups always have room kept for them. Participants had no such room.

**Fix.** Past its limit, a participant's workers may still have twice their group's lanes open at each broker, which covers a handoff of all of them.

**Test.** `TestAParticipantsWorkersHaveRoomForTheirGroupsLanesWhateverItsReadersUse` failed before.

**Cost.** A hostile participant can hold that many more subscriptions for each group that it may work in.

**Found by** an independent tester of reads (a model), on real processes.
