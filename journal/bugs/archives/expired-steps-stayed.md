# Steps stayed past `archive_age`

The fixes for [wrong clocks](wrong-clocks.md) and for [replays](../groups/replay-holds-nothing.md) caused this.

**How it showed.** Under the fifth rules, an archiver deleted nothing. Under the sixth, it deleted nothing while any group replayed the archive, even from near its end.

**Cause.** It learned where block time had jumped only from heads of the sixth rules. And it learned only whether some group needed archived events, and not which.

**Fix.** Before it expires a step under an earlier head, it asks the brokers for the jumps. Their answer says that it has them, since the fifth release ignores the question, which looks like no jump. The head stays as that release reads it. A topic's description now gives each lane's first needed offset, and the steps before those go.

**Tests.** `TestUnderTheFifthRulesStepsGoAtTheirAgeAndNotAtAJumpOfClocks` and `TestAReplayKeepsNoExpiredStepFromBeforeItsStart` fail without the fix.

**Cost.** One more query for each expiry under the fifth rules. Nothing expires until f+1 brokers run this release.

**A bug that this caused.** An independent tester of the fix (a model) saw a replay under the fifth rules lose 6,000 events, since those rules do not say what groups need. There, nothing now expires while the topic has a voted group that was given a start, which `TestUnderTheFifthRulesNoStepGoesThatAGroupMayReplay` shows.

**What remains.** A step that a voted group has yet to commit stays past its age, since deleting it would make that group miss events. Deleting the group lets it go. This is open, and `TestAStoppedReplayKeepsNoStepPastItsAge` is marked.

**Found by** a model that compared the manual with the promises.
